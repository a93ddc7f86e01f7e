# client-calls-true-order-void

**Found by** a reviewer of release 4f6cd8d (a model), on real controllers with 60 Go clients.

**How it showed.** After a recovery that lost nothing, a client with a read in flight refused the order, and called honest controllers liars. If it then paused for 5 s, it was stuck for good: 11 to 16 clients of 60.

**Cause.** The read polled in the old epoch, and was answered with the recovery's version. The client filed that number under the poll's epoch. It then looked like a saved version of the old epoch, which the order did not keep.

**Fix.** A number no longer needs its epoch: see [epochs](../epochs.md). The client's floor is one number, and voids an order only if it lies in the gap that the order passes over. A version of the new epoch is above that gap.

**Way not taken.** Filing the version under its own header's epoch mends this path. Routes carry no header, though, and four callers would each have had to get it right.

**Tests.** `TestAReadInFlightAcrossARecoveryVoidsNoOrder`, which fails on 4f6cd8d with the false alarm, and `TestOnlyAVersionThatAnOrderSkipsVoidsIt`. On real controllers, all 60 clients now follow.
