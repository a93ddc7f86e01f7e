# changed-service-loses-its-zone

**Found by** a model tester of tenants and filters.

**How it showed.** A tenant passed the stateful filter of the manual. Its way back got a new `to_mac` while the last table was full, so the old path stayed in use. None of 20 answers to its own connection arrived, and all 20 to a connection of a service with no port did. The status called the service down. It showed in 2 of 2 runs, and not in 1 control. With no full table, four such changes in one run lost 34 to 120 ms of packets each.

**Promise.** A new `to_mac` alone loses no packet (P130), and only the services between the same two ends share a zone.

**Class.** hole, and drop with plain use.

**Cause.** `index.passes` in `internal/controller/forwarding/passes.go` gives a pass only to a planned service. The changed service has a new number, so `guardAt` removes the pass of the old one while its path carries. Its packets then have the zone 0.

**Fix.** A service that has left the plan keeps its pass and its refusal while the waypoint has its rule. Its heir takes over the zone, which used to change if both directions changed at once.

**Test.** `TestATenantKeepsItsZoneWhileBothOfItsPathsAreReplaced`, which fails without the fix, and the case `ovs/changed-service-loses-its-zone`.
