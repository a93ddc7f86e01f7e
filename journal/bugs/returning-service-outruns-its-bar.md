# A service that is put again gets another tenant's packets

**Found by** a tester (a model), at 5be4ffd7.

**How it showed.** While `ovs-vswitchd` was slow, an application removed a service with no first port, and put it again half a second later. A tenant's packets then came to the application's host. No controller or agent had failed.

**Class.** leak.

**Cause.** Decisions are differences from the view. One removed the service and its bar. The next was derived while the view still showed that bar, so it added only the service.

**Open.** The shared table 0 is not patched again. In the [new pipeline](../pipeline-contract.md) there are no bars, and the claims that an ingress rule depends on travel whole with it.

**Test.** The case `ovs/returning-service-outruns-its-bar`, which is expected to fail.
