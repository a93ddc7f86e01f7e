# lossy-link-keeps-paths

**Found by** the model that wrote [flap-damping](../flap-damping.md), as a limit of that design. Another model then reproduced it.

**How it showed.** After 20 s on a link that lost one frame in twenty, a service still lost 16 of 400 packets, beside a sound way.

**Cause.** A link turns unsteady only by falling.

**Fix.** Keep-alives are numbered. While a port has seen three gaps in the time of 300, it *stumbles*: it shakes hands anew, and puts a "down" and the "up" in one report.
It does so twice at once, and then every 8 s. The view counts a fall each time, no version has the link down, and the gates stay open. So a service with no other way keeps the link.

| Option | Verdict |
|---|---|
| Take the link down, or shut its gate | Not built. A service with no other way would lose all its packets in place of 5%. |
| A new observation, or a trait of the port | Not built. Paths, bypasses and readers would each need a second notion of "unsteady", with damping of its own. |
| **A fall that takes no time** | It changes no format, and no rule of the view. |

The first version could end a full report between the two statements: with 101 ports, one had 27. A port's statements now go into a report together or not at all.

**Cost and limits.** A lossy link costs a handshake and a report every 8 s for each direction, and its evidence shows "down" statements. After 80 s of loss the hold-down has reached 13 minutes.
Loss of well under 1% is seldom seen. Congestion that drops keep-alives counts as loss. An agent whose receipts are late does not stumble. If the neighbour reboots just then, the "up" is void and the link is down until the next handshake.

**Tests.** `TestALossyLinkIsUnsteadyButNeverDown` and `TestNoReportEndsInTheMiddleOfAStumble` in internal/switches/reporter fail without their fixes. The case is `lab/cases/ovs/lossy-link-keeps-paths`.
Which frames it drops is chance, so by arithmetic about one run in a hundred has too few gaps in time.
It was right in 7 runs of 7. Five lost none of 400 packets, and two lost one, which I did not trace.
