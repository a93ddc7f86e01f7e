# void-order-stays-fresh

**Found by** the model testers who drew up the list of bugs of 13b75d06.

**How it showed.** The old quorum saved a policy after an order's accepted loss and before its first block, and went on saving. The order was void, but its epoch stayed fresh.

**Cause.** A witness showed only its newest certificate. That was from after the first block, and so counted only as a loss.

**Fix.** An old controller shows its first certificate that the order loses, from its memory or by a binary search of its kept blocks. See [meetings](../meetings.md).
If it has started from a later checkpoint and those blocks are gone too, it has only later ones, and the loss pages without a halt.

**Test.** `TestARemovedControllerNamesTheFirstVersionThatAnOrderLoses` in internal/replica, `TestARemovedControllerShowsTheFirstLostVersionInItsKeptBlocks` in internal/controller; `lab/cases/admitted/void-order-stays-fresh`.
