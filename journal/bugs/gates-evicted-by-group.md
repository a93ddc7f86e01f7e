# gates-evicted-by-group

**Superseded** by [tokens](../link-tokens.md): gates have no leases now.

**Found by** the tester of the fixes to links and gates (a model), on real bridges, by trying other settings of eviction against the fix of gates-evicted.

**How it showed.** Table 0 of a service's last switch evicted by `groups`, and was filled with flows that had timeouts. In two runs 0 and 45 of 200 packets arrived. With no groups and a table
full of permanent flows, the gate went for good. The release before lost no packet in either case.

**Cause.** Gates had been given a timeout, and any flow with one can be evicted. Importance only orders the flows of one group, and the gates are a group of their own.

**Fix.** Gates are permanent again. Each sends its frames to one lease in table 253, which has the timeout and does the admitting. A drop stands below it. An agent that starts
inherits no gate whose lease has lapsed, and removes wrong gates before it writes a new lease.

**Test.** `TestATableThatEvictsKeepsItsGates` and `TestAGateWhoseLeaseHasLapsedIsNotInherited` in agent/ovs. `TestGatesLapseUnderAStoppedAgent` in lab/ovs now takes the drop below the lease for a fence.

**Cost.** Two more flows on a bridge, two priorities of table 253, and one more look-up in the slow path. A lapsed gate is still listed in table 0. In return a renewal writes one flow whatever
the number of links, and an agent of the release before can take over again without losing a packet.

**Wrong turns.** The lease first had the fence's cookie. An agent of the release before then removed it as a wrong gate before it had put its own gates back, and lost 10 packets.

**Not chosen.** No timeout where the table evicts brings back gate-kept-while-agent-stopped there. A lease that deletes the gates, by `learn` with `delete_learned`, needs a new cookie for them, which readers and controllers would have to know.
