# receipts-one-by-one-double-wait

**Found by** the [second reader](../second-reading-of-delivery.md) of the delivery tests (a model), in the simulator.

**How it showed.** At the national round trips, a leader sent its cuts 140 ms late and kept its term. A switch's nearest home dropped every report, and was first with the receipts. A change waited for 615 ms.

**Cause.** After a retry, the first carrier wins its place back with a receipt. The changes that waited meanwhile are therefore given to the second carrier too. But that held only for the next flush.
With several reports late, the first receipt used it up, and the changes were signed at the last. They then waited out the liar again.

**Fix.** It holds until no receipt is late. The longest wait is 461 ms.

**Test.** `TestALyingLeaderAndALyingHomeTogetherKeepNoChangePastThePromise` in lab/sim.
