# late-port-keeps-filter-lost

**Found by** a model tester of tenants and filters.

**How it showed.** After a restart of `ovs-vswitchd`, the same ingress filter was put back 3 s before the port whose fixed number it names. The table was then as before, but 0 of 20 packets from another port arrived 15 s later. It showed in 2 of 2 runs, and not in 1 control.

**Promise.** Misses are dropped only until table 250 holds the same flows again.

**Class.** drop.

**Cause.** `noteIngress` in `agent/ovs/ingress.go` hashes a flow once, with the name that its port has then. It does not hash it again when the port comes.

**Test.** The case `ovs/late-port-keeps-filter-lost`. It is not fixed.

**Test.** `lab/cases/ovs/late-port-keeps-filter-lost`.
