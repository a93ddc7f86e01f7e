# archive-writes-to-deleted-log

**Found by** a tester (a model), on the real programs, by deleting an archive's newest `.log` while its mirror ran.

**How it showed.** The gap never closed. Every new version was missing until the filler had fetched it a second time, into a file of its own: 120 files in a minute. Nothing was lost, since the controllers were there.

**Cause.** The mirror went on writing to the deleted file, which it had open, and would have done so until its next view was due.

**Fix.** Before each frame, the writer checks that its log still has its name, and otherwise starts another.

**Test.** `TestTheLossOfTheOpenLogCostsOnlyWhatItHeld`.
