# removed-quorum-never-told

**Found by** a model tester of recoveries, by reading the fixes.

**How it showed.** All seven controllers were taken for lost, and seven new ones recovered from a backup. An operator was then added. The old seven came back, with the new ones in reach.
After 20 s they still gave fresh answers without a saved drain, and a receipt for another drain, to a desk with the old trust file. The recovered cluster's `status` showed nothing of it.
It showed in 3 of 3 runs, and with 13b75d06 too. In 2 of 2 controls, with no new operator, that desk followed the recovery.

**Promise.** Removed controllers that return after a recovery learn of it, and stop voting. **Class:** loss.

**Cause.** `acquaintances` (`internal/controller/meet.go`) lists the removed only while `BeforeOrder` is not nil, which ends with the next change of the roster. After that they learn only by calling a controller that they know, and here none was kept.

**Test.** `lab/cases/admitted/removed-quorum-never-told`.
