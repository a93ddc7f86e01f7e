# replugged-port-spoils-digest

**Found by** a model tester of tenants and filters.

**How it showed.** A filtered port was taken out and put in again, and its flows were added again, as the manual says. After a restart of `ovs-vswitchd`, one unrelated flow of the three counted as the whole filter, and 20 of 20 spoofed packets arrived. It showed in 2 of 2 runs, and in 0 of 2 controls.

**Promise.** Once table 250 has been empty, its misses are dropped until it holds the same flows again (P126).

**Class.** packet.

**Cause.** `noteIngress` in `agent/ovs/ingress.go` XORs hashes of flows that name their port. The flows for the old and the new number have equal hashes, which cancel. So the digest is that of the filter without this port.

**Fix.** The digest counts each distinct hash once. A restarted agent hashes an old number's flows under the name on its nameplate.

**Cost.** A flow that is deleted for the new number alone stays in the digest. If the edited filter is put back after a loss, misses are dropped until the operator accepts it.

**Test.** `TestAFiltersDigestDoesNotDependOnItsPortsHistory`, which fails without the fix, and the case `ovs/replugged-port-spoils-digest`.
