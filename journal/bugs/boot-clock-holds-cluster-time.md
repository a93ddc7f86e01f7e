# boot-clock-holds-cluster-time

**Found by** a tester (a model), on the real programs, at 5be4ffd7. **Class:** wrong.

**How it showed.** All controllers lost power for an hour, during a drain of 30 minutes. They booted with clocks years behind, which NTP then stepped. The cluster's time stayed an hour behind, the drain held, and new ones were refused.

**Cause.** While a drain is in force no step forward counts. That took the clock at the start for right.

**Fix** (a model). The drains that a controller finds at its start hold no step back, until its clock has looked right for ten minutes. See [wrong-clocks](../wrong-clocks.md).

**Tests.** `TestClocksThatAreSetAfterABootEndADrainThatRanOutMeanwhile` in lab/sim, `TestAStepCountsOnlyWhileAClockMayBeUnset` in blocktime, and the case `ops/boot-clock-holds-cluster-time`.
