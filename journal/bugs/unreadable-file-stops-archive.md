# One unreadable file keeps a mirror from starting

**Found by** a model tester of the operator's tools, at 13b75d06.

**How it showed.** Every read of one closed log fails with EIO, as with a bad sector, or a wrong checksum on ZFS or Btrfs. The controllers still have its blocks. The mirror exits at its start, and so serves no reads. In the control the file reads as zeros, and is repaired.
It showed in 2 of 2 runs, and 2 of 2 controls passed. The case is `admitted/unreadable-file-stops-archive`.

**Promise.** A mirror treats a damaged file as a gap (P152).

**Class.** hang

**Cause.** `unlessDamaged` in `internal/mirror/archive/past.go` forgives only a wrong checksum, so `replay` and `Open` fail. By the code, such a file before the newest view makes `held` in `gaps.go` fail instead: then no gap is filled and no claim is sent. `Scrub` only logs the error.

**Fix.** For the archive, a read that fails with EIO gives zeros. No checksum passes those, so logs and views alike take the one path for damage.

**Test.** `TestAnUnreadableFileIsDamageLikeAnyOther` in internal/mirror/archive, and the case `lab/cases/admitted/unreadable-file-stops-archive`.
