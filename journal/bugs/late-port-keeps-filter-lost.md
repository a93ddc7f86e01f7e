# late-port-keeps-filter-lost

**Found by** a model tester of tenants and filters.

**How it showed.** After a restart of `ovs-vswitchd`, the same ingress filter was put back 3 s before the port whose fixed number it names. The table was then as before, but 0 of 20 packets from another port arrived 15 s later. It showed in 2 of 2 runs, and not in 1 control.

**Promise.** Misses are dropped only until table 250 holds the same flows again.

**Class.** drop.

**Cause.** `noteIngress` in `agent/ovs/ingress.go` hashes a flow once, with the name that its port has then. It does not hash it again when the port comes.

**Fix.** The agent keeps the flows whose input port has no name yet, and hashes them again when the port comes.

**Still open.** Misses are dropped until that port is back. A flow that names a late port only in an action is not hashed again.

**Test.** `TestAFiltersDigestDoesNotDependOnItsPortsHistory`, which fails without the fix, and the case `ovs/late-port-keeps-filter-lost`.
