# An archive did not serve the version of a view that it had mended

**Found by** the lead (a model), in 1 of 12 runs of the mirror's tests on a busy machine.

**How it showed.** `TestAnArchiveMendsItsOldestViewFromAnother` mended its view, and a read then said for a minute that the archive did not hold the version. About 430 more runs of that test alone passed.
Four copies of the test on three cores, of up to 40 runs each, showed it twice. Both times the missing version was the view's own.

**A wrong guess.** The test deleted the whole folder, which made a new archive that [inherits a backlog](restart-on-new-disk-drops-backlog.md). So 85b4ff6e kept the archive's name. But by the code that has no part in it.

**Cause.** A version with no block in the archive was proved only by the certificate in its view. A lender that got that block in the middle of a run, as a busy one does, has no such certificate. So the borrower stored a view that it could replay from, and never prove.

**Fix** (another model). Such a view is proved by the block after it, from a log or from loose blocks.

**Test.** `TestAViewWithNoCertificateIsProvedByTheBlocksAfterIt`. The first test now plays both a new and a trimmed archive, and each passed 240 of 240 runs in the same crowd.
