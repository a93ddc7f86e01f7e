# Controllers take a copied archive for its original

**Found by** a model tester of the operator's tools, at 13b75d06.

**How it showed.** A second archive is seeded with a copy of the first mirror's folder, key included. It is then away for longer than `kept_blocks_mib` lasts. The controllers delete the blocks that it lacks, though their disks have room. With the first archive gone when it returns, a saved cut of a link is missing from `history`. In the control the file `name` is left out of the copy.
It showed in 1 of 1 runs, and 1 of 1 controls passed. The case is `admitted/copied-archive-shares-claim`.

**Promise.** Controllers keep the log until every archive has it (P151), and up to four archives may share a key (`docs/reference/limits.md`).

**Class.** loss

**Cause.** `archiveNumber` in `internal/mirror/claim.go` takes the archive's number from the file `name`, which a copy carries along and the manual's table of an archive's files does not list. `Keeper.take` in `internal/controller/keeper` holds one claim for each key and number, so the running archive overwrites that of the absent one.

**Fix.** The stored name counts only beside a note of its file's inode and time of birth (at first its time of change: see `chowned-archive-loses-claim`). A copy has others, and so makes a name from its own place. Going by the place alone would give a container a new name at each start.

**Cost.** An archive that is moved by copying leaves its old claim, until `cairn mirror --retire`. A clone of a whole disk keeps its inodes, and still passes for its original unless it has a key of its own.

**Test.** `TestACopyOfAnArchiveIsAnotherUnlessItTakesItsPlace` in internal/mirror, and the case `lab/cases/admitted/copied-archive-shares-claim`.
