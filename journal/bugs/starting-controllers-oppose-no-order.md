# starting-controllers-oppose-no-order

**Superseded** by [epochs](../epochs.md), which replaced the mechanism and the tests that are named here, wholly or in part.

**Found by** the tester of the rule that a version waits for the disks (a model), by reading it beside the client's rule for recovery orders. It was never released.

**How it showed.** On real controllers, a recovery order was signed, applied on c7 alone, and abandoned. So c7 played the liar. The other six went on, and saved a drain in version 14.
They were then killed, and three started again. `cairnctl link` ran 0.4 s later, with those three in reach. It followed the order, wrote it to its trust file, and answered from the order's version 6.
Once all six were back and fresh at version 91, it still gave version 6, tagged stale: that trust file stays in an epoch that never began. This happened in 5 of 5 runs, and in 0 of 3 when the read came 2.5 s after the starts.

A stale answer is to be the best that the controllers in reach have, whatever liars do. The stated limit covers only a new client that reaches no honest controller.

**Cause.** A client follows an order that has not begun if nobody in reach shows a certificate that overtakes it (`unopposed` in `client/epochs.go`). A controller that has just started shows no version until it is fresh, or for a second, or
for as long as it catches up (`internal/replica/display.go`). Meanwhile it answers `Head` at once, with no certificate, and the client takes that for consent. Each rule was sound before the other came.

**Fix.** A controller that answers with neither a version nor the order now counts against it. The client asks again 5 s later.

**Cost.** Between a real order and its first block, one such controller, or a liar, keeps clients from following. They then read from the old controllers, tagged stale, or fail. The first block ends that.

**Considered.** Never saving an order that has not begun would cure each later run of `cairnctl`, but not the wrong answer of this one, nor a client that keeps running.

**Test.** `TestNoReaderFollowsAnAbandonedOrderWhileHonestControllersStart` in client.
