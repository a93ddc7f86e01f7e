# Links between silent switches

**Problem.** Only a link's ends report it down. With two neighbours cut off from the controllers and the link between them then cut,
a route over that link was still given 16 minutes later, tagged fresh. Nothing in the status, the metrics or the alerts showed it.

What was wanted: avoid such a link, never lose a route by it, move nothing when all switches fall silent together or while they come back,
keep routes a pure function of the version, and let stored blocks replay to their roots.

## Telling silence from an outage

| Option | Outcome |
|---|---|
| Silent when the last report is 150 s older than the block | After an outage of the controllers every link is suspect, and each switch that returns pulls routes towards itself. |
| Compare with the newest report, or the median, instead of the block | My first plan, as it needs no new state. It cannot work. Two switches that are the last to return from an outage, and two that were cut off for ten minutes in a busy network, leave the same stream records. Something has to remember the break. |
| One record with a frozen horizon, before which reports count as too old | A second outage during the grace needs a second window, and block time that steps back needs a third. |
| **A roll call that writes a mark for each absent switch** | Chosen. A mark outlasts outages and steps of the clock, is one key to prove, and appears in the difference between two versions. |

Only reports drive the roll call, so it stands still with no switch in reach, whether or not blocks commit. A call reads one small table
in memory every 5 s.

The marks lie in an area of their own. In the stream record they would have stopped the first release's agents, which decode it strictly, and
among a switch's ports they would have stopped its clients' `Network`. For the same reason the proofs of `Switch` and `Link` keep their old
form, and the forms with the marks have new numbers.

## When it begins

New records change roots, so something in the log has to begin them that no old log holds.

| Trigger | Outcome |
|---|---|
| A field in a controller's rejoin | The first upgraded controller would part from the others in a rolling upgrade. |
| A field in a report | The first release ignores unknown fields there. It would commit such a report without a roll call, and that block would not replay. |
| A change of plan | Safe, but an operator could forget it, and the default would stay wrong. |
| **A new kind of observation** | Chosen. The first release refuses it, so no old log holds one. Agents are upgraded after controllers, and one new agent begins the roll call for all. |

## The form of the cost

| Option | Outcome |
|---|---|
| Search the vouched links, and failing that all | Crosses an avoidable link whenever another on the way is unavoidable, and needs two sets of bounds. |
| Least cost over unvouched links, then least cost | Moves least when nearly all are absent, but needs 82 bits. |
| **Fewest unvouched links, then least cost** | Chosen. It is one 64-bit weight, cost + 2^44, so any shortest-path method serves, and tails of routes stay routes. |

The price: if all but a few switches are absent, routes among the absent ones take the fewest hops.

## Services

Following the route was not enough. The route round a link between `a` and `b` may still cross `a`, whose other links are vouched for by
their far ends. The turn has to be made at `a`, which hears nothing, so the service stayed on the dead link. A path that has to move now goes round absent
switches where it can (`TestAServiceLeavesAnUnvouchedLinkWithoutTheHelpOfItsEnds`).

## Pacemakers

With one report a minute from each switch, a small network cannot tell an outage of 55 s from a quiet spell, and calls the roll up to a minute late. That kept the limit at 150 s, and made it 210 s at worst.

| Option | Outcome |
|---|---|
| Every switch reports every 20 s | 400 more reports a second at 12,000 switches, and agents of earlier releases would still need the long limit. |
| A gap in block time is a break | Misses an outage of the management network. |
| **The first 64 switches report every 10 s** | Chosen. It costs six reports a second. The record holds the gap that counts as a break: 20 s if one of them was heard lately, else 65 s, so the roll is still called when all 64 are dead. |

The limit is then 90 s: a minute between reports, an outage too short to be seen, and 10 s to reconnect. Less would mark live switches. It begins with a new kind of
observation, for the reasons under "When it begins".
