# lost-trunks-queue-reads

**Found by** a drill of the reference network with 100 more links between regions, all cut as it starts.

**How it shows.** No read fails, but over 20 s their p99 was 713 ms on otherwise idle cores, and the longest took 1 s.

**Cause.** The bounds were built with those links, so nearly every search becomes a flood of about 1.5 ms, against 0.02. In a replay at a controller's rate that lasted for some 400 searches, until new landmarks had been
paid for and built. Routes then took 0.22 ms for two more seconds, until the hub labels had been built again. Reads queue meanwhile.

**Tried, and dropped.** Starting the build once 16 more searches had taken six times the usual work than had not. It halved the floods in the replay, but two drills still had a p99 of 569 and 580 ms.
In a storm it also set off needless builds, and my cure for that made `TestBoundsPreparedForOtherCostsAreSoonRenewed` fail.

**Open.** `TestSearchesStayGuidedJustAfterManyTrunksAreLost` shows the floods. The drills' queue is longer than they alone explain, and I did not trace the rest. Clients that ask spares as well may add to it.
Dropping labels that are being built again, and building landmarks on several cores, were not tried. Networks that are [read off a hierarchy](../reads-off-the-hierarchy.md) have no bounds to lose.
