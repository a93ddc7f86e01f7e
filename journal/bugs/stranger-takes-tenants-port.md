# A stranger's port sends into a tenant's service

**Found by** a tester (a model), at 5be4ffd7.

**How it showed.** One `ovs-vsctl` command deleted a tenant's port and added a stranger's. In 4 of 10 swaps the stranger's packets came to the tenant's far end. At 42bdc56f the first swap passed 10, and the control none.

**Class.** leak.

**Cause.** The datapath gives a new port the lowest free number, and its cache goes on treating that number as the tenant's until it is revalidated.

**Open,** for one `ovs-vsctl` command that deletes an adopted port and adds any other. No flow can prevent it, since the cache lies below the tables. `cairn-agent port release` is safe.
[new-port-gets-deleted-ports-packets](new-port-gets-deleted-ports-packets.md) has the measurements, and the options that were weighed.

**Test.** The case `ovs/stranger-takes-tenants-port`, which is expected to fail.
