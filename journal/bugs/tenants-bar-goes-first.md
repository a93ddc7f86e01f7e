# A tenant's packets reach another owner as that one removes its service

**Found by** a tester (a model), at 77c65aec.

**How it showed.** The operators' tenant has a port at e. An application has a service with no first port that starts and ends there, and a bar keeps the tenant's packets from it. The application removes the service while two other writes wait for the bridge, whose `ovs-vswitchd` stands still for half a second.
The tenant's packets for that prefix then came to the application's host, for 23 to 399 ms on busy cores. That was so in 9 of 12 removals, and in 2 of 2 runs.

**Control.** With the same stall and writes, and no removal, no packet came in six tries.

**The promise that it breaks.** An application's services with no first port get no packets from another owner's port (`tenants.md`, P141).

**Class.** packet. The case belongs in `ovs`.

**Cause.** That of [bar-goes-before-its-rule](bar-goes-before-its-rule.md): `queuedStep.stops` takes a bar's removal for a step that stops packets, and sends it ahead of the first rule's removal.

**Fix.** That bug's.

**Test.** `lab/cases/ovs/tenants-bar-goes-first`, which passed in 5 of 5 runs.
