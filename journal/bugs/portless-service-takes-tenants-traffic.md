# portless-service-takes-tenants-traffic

**Found by** a model tester, who drew up the list of bugs in services on bridges.

**How it showed.** An application's service with no first port got what another owner's tenant sent to its prefix.

**Cause.** Owners were kept apart only where prefixes overlapped, or both named a port.

**Fix.** Each circuit gets bars against other applications' portless services, and `audit` calls such a packet a leak. See [guards](../guards.md).

**Test.** `TestAPortlessServiceTakesNothingFromAnotherOwnersCircuit` in internal/controller/forwarding, and the case `ovs/portless-service-takes-tenants-traffic`.
