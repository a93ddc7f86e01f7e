# draft-stops-at-bad-sector

**Found by** a model tester of the late fixes, as a relative of `unreadable-file-stops-archive`.

**How it showed.** Every read of one old log failed with EIO, and the mirror fetched its versions again. All the controllers' disks were then lost. `recover draft` refused the mended archive with "input/output error", and advised `--trust`.
It showed in 2 of 2 runs. In the control, where the file read as zeros, the draft kept the archive's newest version.

**Promise.** A damaged file is a gap, and an archive is evidence for a recovery. **Class:** promise. The error names the file. An operator who leaves the archive out loses all since the backup.

**Cause.** `Open` (`internal/mirror/archive/archive.go`) wraps its disk in `zeroing`, and `Newest` does not.

**Fix.** `Newest` reads through `zeroing` too.

**Test.** `TestAnArchiveWithAnUnreadableFileIsStillEvidence`, and `lab/cases/admitted/draft-stops-at-bad-sector`.
