# A change of flows can lose another service's counts

**Found by** the lead (a model), when `TestAgentsCountEachServicesPacketsAcrossARepair` fell short in 2 of 12 runs on crowded cores. With 17bc9f12 it did in 0 of 17.

**How it showed.** While other services of its switch were written and removed, a line delivered 12,000 frames, and its ingress counted 11,801. That was 17bc9f12, in one of three runs. The present code was right in three of three.

**Cause,** by reading. `Daemon.Sweep` purges the cache, and then deletes its entries. The deletion discards what an entry has counted since the purge.

**Open.** No fix was tried. The counters' test now waits until the bridges rest, so only the case sends frames during a sweep. [A second reader](../second-reading-of-the-ninth-release.md#the-leads-change-of-the-counters-test) asked for that case.
A line's flows at a filter may now cause one more sweep. Nobody has counted the sweeps of the two releases.

**Test.** `lab/cases/answers/sweep-loses-counts`, which shows it only sometimes.
