# gates-evicted

**Found by** the tester of the clients and connectors (a model), on real bridges, just after gates were given a lease.

**How it showed.** Table 0 of a service's last switch had `overflow_policy=evict`, and was filled with flows that had idle timeouts. The gate went, and
none of 200 packets arrived. The release before lost none.

**Cause.** Open vSwitch evicts only flows that have a timeout: the least important first, and of those the one that expires soonest. The lease made
each gate that flow. A trial that gave the agent's flows the highest importance lost no packet.

**Fix.** The agent writes its flows with the highest importance.

**Test.** `TestATableThatEvictsKeepsItsGates` in agent/ovs, which fails with an importance of 0.

**Cost.** None, but it was not enough: see gates-evicted-by-group.md.
