# A service that is put again gets another tenant's packets

**Found by** a tester (a model), at 5be4ffd7.

**How it showed.** While `ovs-vswitchd` was slow, an application removed a service with no first port, and put it again half a second later. A tenant's packets then came to the application's host. No controller or agent had failed.

**Class.** leak.

**Cause.** Decisions are differences from the view. One removed the service and its bar. The next was derived while the view still showed that bar, so it added only the service.

**Fix.** In [Cairn's own bridge](../pipeline-contract.md) a service with no first port takes only what is handed over, so it depends on no other entry.

**Test.** The case `ovs/returning-service-outruns-its-bar`.
