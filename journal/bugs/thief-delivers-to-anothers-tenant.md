# thief-delivers-to-anothers-tenant

**Found by** a tester (a model), in the [trial of writes](../writes-trial.md), before any release had it.

**How it showed.** Two applications had one region in their scopes. The second saved a service into the port and VLAN of the first one's tenant, and one that took the tenant's packets for another prefix.

**Cause.** Only the traffic at a first switch had an owner. A last port had none.

**Fix.** The view counts each application's ends at each port and VLAN, and refuses a second owner. To forbid all sharing would rule out a common gateway, so a grant that names the port allows it. Disjoint scopes would do too, but every grant would then have to list its customers' ports.
The operators' services displace nothing on this ground, as that would take a record for each end of each service. Their preview names who is there. A service with no port still takes a tenant's other prefixes.

**Test.** `TestNoOwnerUsesAnothersCircuitUnlessItsGrantNamesThePort` in internal/state/view, and `TestAThiefGetsNoPacketWhileThePolicyAndItsRolesChange` in lab/ovs. The grants in `TestNoOwnerTakesAnothersTraffic` now name its ports, so it judges prefixes as before.
