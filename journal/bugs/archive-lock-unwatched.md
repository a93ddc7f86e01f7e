# archive-lock-unwatched

**Found by** a model, as a tester who wrote none of the code, on the real programs. **Area:** saved.

**How it showed.** The lock of a running mirror's archive was deleted, as one that looks stale. A second mirror then started on that folder, and both wrote to it.

**Promise.** A folder that is in use stops a start. **Class:** risk of loss.

**Cause.** The archive locked the file once, and never looked whether it still had that name. A new disk under a running mirror had no lock at all.

**Fix** (another model). Before each change to the folder, and at each flush, the archive looks which file has the name. If it is another, or none, it locks that. If a second mirror was first, the change fails and the first mirror exits.
A lock on the folder itself was turned down. `cairnctl backup` would wait for it for ever, and it would not follow a new disk either. So was stopping at once, as a controller does: an archive's folder may be replaced while it runs.

**Cost.** One `stat` for each write.

**Left.** A second mirror that opens between the first one's look and its write can meet that one write. The first also renews the folder's `trust` file before it looks.

**Tests.** `lab/cases/saved/archive-lock-unwatched`; `TestOnlyOneWritesAnArchiveWhoseLockHasGone`.
