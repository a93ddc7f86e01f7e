# half-connected-counts-as-spare

**Found by** a model, as a tester who wrote none of the code.

**How it showed.** A firewall dropped calls to c1. It still voted, `status` said that one more may fail, and after the operator stopped one, long batches stopped the commits.

**Cause.** Each pair has two connections, and each side makes one. c1 makes all of its own for votes, and none for bulk. The margin went by votes alone.
c1 did not even know: the side that is called never marked a silent connection as failed.

**Fix.** A connection that has been silent for 600 ms counts as down at both ends. The driver tells the replica whom bulk cannot reach, and a peer that is heard for two promises without it counts as missed.
That one judgement feeds `status`, the margin, the pongs and the alerts. A controller with more such peers than a quorum can spare calls itself `stalled`, names the cause, and is not ready.

**Not built.** Long batches could fall back on the votes' connection, or either side could make both. The first puts megabytes ahead of votes, and old controllers refuse the second.

**Test.** `TestAHalfConnectedControllerIsNoSpare`.

**Cost.** A look at each peer's connection in each turn of the loop.
