# A failed archive disk stops the mirror at the next epoch

**Found by** a tester (a model) of the operator's tools, at 7abe3d43.

**How it showed.** The volume of a running mirror's archive went away, and the mirror went on answering. The operators then changed their threshold, and it exited with `cannot save the new roster`.
It showed in 3 of 3 runs. In 2 of 2 controls the volume was full instead, and the mirror went on.

**Promise.** docs/operating/mirror.md: "If its disk fills or fails, it goes on answering".

**Class.** crash. It is a relative of full-archive-ends-reads.

**Cause.** `Mirror.keepRoster` (mirror/record.go) forgives only `vfs.IsFull` when it writes the archive's copy of the trust file.

**Fix** (another model). No failure of the archive's disk ends a running mirror. The archive's copy of the trust file waits, and is written again after any stall, since the disk may be new. The naming of the archive had the same flaw, and now waits too.

**Test.** `TestAnArchiveTakesNoBlockOfAnEpochThatItCannotSave` in internal/mirror.
