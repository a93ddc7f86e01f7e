# tenants-mix-in-filter

**Found by** a model tester, who drew up the list of bugs in services on bridges.

**How it showed.** Two tenants had the same addresses. Red's connection opened a stateful filter for blue, whichever field was the zone.

**Cause.** No field named the tenant.

**Fix.** The controllers give each tenant a zone at each waypoint, which the bridge puts in `reg15[0..15]`. A filter must name it in `ct`. See [guards](../guards.md).

**Test.** `TestEachTenantKeepsAZoneOfItsOwnForBothDirections` in internal/controller/forwarding, and the case `ovs/tenants-mix-in-filter`.
