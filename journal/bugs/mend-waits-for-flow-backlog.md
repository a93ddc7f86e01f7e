# mend-waits-for-flow-backlog

**Found by** a tester of the released programs (a model), on real bridges.

**How it showed.** The operator loaded 200,000 flows into another table of the switch that a detour had to cross. A cut then lost packets for 2.7 to 3.9 s, against 75 ms.

**Cause.** A repair waits for the report of its rule, and that waits behind the operator's flows twice. In the driver, `writeFlows` waits in `Monitor.Sync` for the turn that `gather` holds while it takes in the bulk.
In the reporter, all flows share one queue, oldest first, and 8,192 of them are under way at a time.

**Fix.** Cairn's flows overtake in both places. The monitor's turn now only notes the operator's flows, and they are described later, 512 at a time. Half a second after such a load, a deleted rule was reported, decided again and back
in 178 ms, while the view had 8,585 of the flows (one run).

**Tests.** `TestARulesReportOvertakesTheOperatorsFlows` in internal/switches/reporter, and `TestARuleOvertakesTheOperatorsFlowsWhichLengthenTheHold` in agent/ovs.
