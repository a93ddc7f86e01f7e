# mend-waits-for-flow-backlog

**Open. Found by** a tester of the released programs (a model), on real bridges.

**How it showed.** The operator loaded 200,000 flows into another table of the switch that a detour had to cross. A cut then lost packets for 2.7 to 3.9 s, against 75 ms.

**Cause.** A repair waits for the report of its rule, and that waits behind the operator's flows twice. In the driver, `writeFlows` waits in `Monitor.Sync` for the turn that `gather` holds while it takes in the bulk.
In the reporter, all flows share one queue, oldest first, and 8,192 of them are under way at a time.

**What would fix it.** Rules and their reports must overtake bulk in both places, as link changes do.

**Test.** `TestARulesReportOvertakesTheOperatorsFlows` in internal/switches/reporter shows only the reporter's part. With a block every 10 ms and 50,000 flows, that adds 125 ms. It grows with both.
