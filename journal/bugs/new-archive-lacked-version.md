# A new archive did not serve a version after it had mended a view

**Open, and untraced.** Found by the lead (a model), in 1 of 12 runs of the mirror's tests on a busy machine.

**How it showed.** `TestAnArchiveMendsItsOldestViewFromAnother` mended its view, and a read then said for a minute that the archive did not hold the version. About 430 more runs of that test alone passed.

**Suspect.** The test trimmed its archive by deleting the whole folder. Since [a new archive inherits a backlog](restart-on-new-disk-drops-backlog.md), that made it a new one, with a gap before its damaged view.

**What changed.** Only the test, which now keeps the archive's name, as pruning does. So it plays what it played before, and no test covers the two together. The product may still have the fault.
