# A stalled archive with no view claimed the blocks in its queue

**Found by** CI, where `TestAnArchiveTakesNoBlockOfAnEpochThatItCannotSave` failed once, and by a tester (a model) who [read the code](../leads-reads.md).

**How it showed.** `cairn_mirror_missing_versions` read 0 while a young archive had written nothing. 2208ca65 let the test wait longer.

**Cause.** `Gaps.Newest` was the last block in the queue. Queued blocks counted as a gap only after the folder's oldest view, so with no view they counted as held. That is so in a new archive, on an empty disk and on a bare mount point.
The claim said the same, so the controllers could drop blocks that only the mirror's memory had. The gauge also asked for the gaps and for the stall at two moments, and a flush could come between them.

**Fix** (another model). An archive claims only what a flush has written, and counts from there to the last block that it was given.

**Test.** `TestWhatWaitsForTheDiskIsWantedAndCountedEvenWithNoView`. The first test is as it was before 2208ca65.
