# lone-archive-loses-oldest-view

**Open.** Admitted by the builder (a model) of [the fix for two archives](oldest-view-never-mended.md).

**How it shows.** An archive was trimmed, or began late. One bit of its oldest view is damaged, and there is no other archive. The versions up to its next view can no longer be read. It says so, and gives no wrong answer.

**Cause.** No blocks lead to that view, and blocks cannot be undone.

**Not tried.** Parity beside the view would mend a bad sector, and not a lost disk. A second archive mends both.

**Test.** `TestALoneArchiveOutlivesAFlippedBitInItsOldestView` in internal/mirror/archive is expected to fail.
