# tied-guards-lay-nothing

**Found by** the model that had just added admissions, when the set-up of `ovs/replugged-appliance-loses-zones` failed. It was never released.

**How it showed.** None of 102 new services of tenants was laid, and no program logged an error.

**Cause.** A circuit's bar and admission tied in `compareGuards`, and came from maps. So each controller signed the same steps in another order, and no change got f+1 signatures.

**Fix.** No two matches tie.

**Test.** `TestAllControllersGiveABridgeTheSameBarsAndAdmissions`.
