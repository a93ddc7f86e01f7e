# In the manual's layout, a failed disk still stops the mirror at the next epoch

**Found by** a tester (a model) of recent fixes, at 87562db2.

**How it showed.** A mirror was set up as in "Running one", with `trust` and `archive` in one folder. That volume went away, and the mirror went on answering. The operators changed their threshold, and it exited with `cannot save the new roster`.
It showed in 3 of 3 runs. In 2 of 2 controls the same disk was full instead, and the mirror went on.

**Promise.** docs/operating/mirror.md: "If its disk fills or fails, it goes on answering". CHANGELOG.md: "A full or failed archive stops no mirror". **Class:** crash. It is the remainder of failed-archive-disk-stops-mirror, whose case gives the archive a volume of its own.

**Cause.** `Mirror.keepRoster` (`internal/mirror/record.go`) now forgives any failure of the archive's copy, but still only `vfs.IsFull` for the mirror's own trust file, which by default is on the same disk.

**Fix** (another model). With an archive, any trust file that cannot be written waits, and stalls the archive, which is logged and counted.

**Tests.** The case, and `TestAMirrorWithAnArchiveOutlastsTheFailureOfItsOwnTrustFile`.
