# stateful-filter-fails-audit

**Found by** the model that wrote [linux-routers](../linux-routers.md), as a limit of that design. Another model then reproduced it.

**How it showed.** With one `ct` flow in a sound filter, `audit` ends with 3. By that page, so it does for a router with a full Internet table, which has no test.

**Cause.** The trace does not model `ct`, and splits a prefix into at most 4,096 parts.

**Fix.** The agent names a `ct` that has no `nat`, and the trace follows it in every state. The limit of 4,096 parts stays.

**Test.** The case `ovs/stateful-filter-fails-audit`, and `TestATraceFollowsConnectionTracking`.
