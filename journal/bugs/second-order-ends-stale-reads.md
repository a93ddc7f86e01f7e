# second-order-ends-stale-reads

**Found by** a model tester of recoveries, by reading the fixes.

**How it showed.** Four survivors entered a lossless order whose new controllers never started, and gave stale answers. After a second lossless order, reads failed until its new controllers ran.
It showed in 3 of 3 runs. In 2 of 2 controls, where the second order was only signed, reads were stale.

**Promise.** Without a quorum, reads give the last certified version, tagged stale. **Class:** hang.

**Cause.** `keepInterim` (`internal/rescue/interim.go`) deletes the file `interim` if the head has no certificate, and the first order's anchor has none.

**Fix.** Only an order that accepts a loss, or gives the head up, deletes the file.

**Test.** `TestASecondOrderKeepsTheInterimVersion`, and `lab/cases/admitted/second-order-ends-stale-reads`.
