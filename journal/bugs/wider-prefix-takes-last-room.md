# wider-prefix-takes-last-room

**Found by** a model tester of the agents and bridges.

**How it showed.** The seeded trial, with seed 2, saw 612 findings of packets at a wrong port, the first being red's at that of a wider prefix, while the first switch had room for one flow.
In the case, a port with three services is put back into a table with room for one. The widest got that room, and 5 s later 20 of 20 packets of a narrower one left by its port and met no firewall. It showed in 3 of 3 runs on busy cores: two with short stalls of `ovs-vswitchd`, and one with none. With no limit on the table, none did in 2 of 2 controls.

**Promise.** Where a tenant's first rule is absent at a full table or because its port is new, "no wider prefix's rule returns before a narrower one's" (`docs/reference/paths.md`). Also P108 and P129.

**Class.** packet. It needs a race, which is run again in each round.

**Cause.** This was read in the code, and not traced. The controllers put the narrower rules in the same change as the wider, so that the bridge takes all or none. In one round of five they send the repairs alone (`orders.others`). If that decision still waits, `queue.admit` in `agent/ovs/queue.go` strikes its steps from the next as repeats. The first is refused, and what is left of the second is the wider rule, which fits.

**Fix.** A decision that opens a first rule keeps its other first rules, even those that are queued already. The driver also [adds drops](../missing-first-rules.md) for the narrower ones that its bridge lacks.

**Test.** The case `ovs/wider-prefix-takes-last-room`, and `TestAFirstRuleThatOpensTakesAlongThoseThatAreQueuedAlready`.
