# full-table-skips-ingress-filter

**Found by** a model tester, who drew up the list of bugs in services on bridges.

**How it showed.** With table 0 full, a bridge took its first ingress filter, and no packet met it.

**Cause.** The two flows that lead to the filter were added only then, and found no room.

**Fix.** Two placeholders keep their room from the start. See [filters-fail-shut](../filters-fail-shut.md).

**Test.** `TestAFullTableLeadsToAFirstIngressFilter` in lab/ovs, and the case `ovs/full-table-skips-ingress-filter`.
