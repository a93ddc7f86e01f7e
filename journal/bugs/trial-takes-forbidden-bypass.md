# Three frames took a forbidden bypass

**Found by** the fixer (a model) of the bridges.

**How it showed.** `lab/cases/ovs/seeded-trial` with seed 2 and 300,000 packets saw three frames of a constrained service on a bypass that it must avoid. That was one run, on a busy machine, and its logs were not kept.
Three more runs of that seed were clean, and so were two with only cuts, drains, full tables and paused agents. So nobody knows which of the causes below it was.

**How it was traced.** The simulator's test of constraints had every switch install and report each change within its round. With switches that are late, and constraints that never change, over 20 of 60 seeds failed.

**Causes.** An [exemption](../lawful-bypasses.md) was given and taken by what the view showed, and a switch may be ahead of that.

| Cause | Fix |
|---|---|
| An exemption's removal was on its way, and the next bypass or turn relied on the exemption. | Such a step takes along a forced issue of the exemption. |
| A forbidden bypass or a turn was on its way, and the exemption was then removed, since the view showed a lawful one. | Each issue has a serial in its cookie. The removal names the one in the view, and waits until the switch has acknowledged its report. |
| A rule off the path had lost its exemption, and its link's bypass changed before the path came back to it. | A bypass's step goes by all the rules that leave by its port. A turn waits for the exemptions of the old rules that it leads into. |
| At a full table the driver makes the steps that need no room. That took in a turn, and left out its exemption. | An exemption needs no room in table 0, and now counts so. |
| A path that stayed for its heir belonged to no planned service, so nothing judged its bypasses. | It is exempt at every hop if the heir has constraints. |

**Options.** Only the last was built.

| Option | Verdict |
|---|---|
| Never remove an exemption | Exact, but no constrained service would be protected. |
| A permit for each service, port and ring, which a protection looks up | Exact, and true at any time. But it changes the flows that packets meet, and `trace` with them. |
| Remove it only while the service is at rest | A review can decide a turn in a single round, and the view keeps no sign of that. |
| A serial that changes once a second | Fewer reports, but a new path would be unprotected for up to a second longer. |
| **A serial for each round, and a removal that names it** | Chosen. A removal has no expectation on the wire, so it is sent as a flow with no action. Only agents that take exemptions see one. |

**Costs.** A constrained path is protected a round later. Each repetition of a step that a slow switch takes is reported with its exemption. A bypass that needs over 4,095 exemptions is not laid.
An heir with constraints has no bypass until its own path is ready.

**What is left.** What a bypass may be also changes with the constraints, with the path's cost and with a partner's path. The exemption then follows by a round.

**Tests.** `TestNoLateSwitchOpensAForbiddenBypass` passes on 300 fresh seeds. `TestABypassBringsBackAnExemptionThatIsOnItsWayOut` and `TestAPathThatAwaitsAConstrainedHeirTakesNoForbiddenBypass` play one cause each.
`TestAFullTableTakesATurnOnlyWithItsExemption` in agent/ovs shows the fourth on a real bridge.

The simulator's device now takes a lapsed exemption for a removal, as the driver does. The lead (a model) read that change after it had landed.
