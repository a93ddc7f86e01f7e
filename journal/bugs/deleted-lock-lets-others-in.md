# deleted-lock-lets-others-in

**Found by** a tester (a model), on the real programs, as a relative of [old-copy-over-running-folder](old-copy-over-running-folder.md). **Area:** core.

**How it showed.** A running controller's `lock` was deleted, as one deletes a lock that looks stale. It went on. A second controller then opened the same folder, until it met the first one's writes.
`recover seal` also succeeded, and gave evidence with "memory whole" from a controller that was still running. That stopped only once it saw the seal. No lost write was seen.

**Class:** wrong. A survivor must cast no vote after its evidence.

**Cause.** The lock is on the file, and a new file of that name is free. The watch of the folder left it out.

**Fix** (the same model). It is watched like the rest, so the controller stops within a tenth of a second.

**Left.** An archive's `lock` is not watched.

**Tests.** `TestAWatchedFolderNoticesThatItsLockIsDeleted`, and a row of `lab/cases/core/folder-changed-from-outside`.
