# slow-refill-opens-filter

**Found by** a model tester, who drew up the list of bugs in services on bridges.

**How it showed.** After a restart, a script added the filter's pass, and its drop 4 s later. Forbidden packets arrived in between.

**Cause.** Any flow that had been still for a second counted as the whole filter.

**Fix.** The agent writes no flow in table 1, so a miss there always drops. See [filters-fail-shut](../filters-fail-shut.md). In table 250 misses wait for the recorded digest.

**Test.** `TestALostIngressFilterPassesNoMissUntilItIsWhole` in lab/ovs, and the case `ovs/slow-refill-opens-filter`.
