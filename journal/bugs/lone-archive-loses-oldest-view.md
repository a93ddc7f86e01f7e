# lone-archive-loses-oldest-view

**Admitted by** the builder (a model) of [the fix for two archives](oldest-view-never-mended.md).

**How it showed.** An archive was trimmed, or began late. One bit of its oldest view was damaged, and there was no other archive. The versions up to its next view could no longer be read. It said so, and gave no wrong answer.

**Cause.** No blocks lead to that view, and blocks cannot be undone.

**Fix** (another model). Each view is written with [parity](../parity-of-views.md). Every read falls back on it, and the scrub writes the restored file back.

**What is left.** Damage to more than a sixteenth of a view larger than 16 MiB, or to two sectors of one stripe, still takes a second archive. So does a damaged log that no controller holds any more.

**Test.** `TestALoneArchiveOutlivesDamageToItsOldestView` and the others in internal/mirror/archive/parity_test.go. With no parity written, its three kinds of damage each cost seven versions.
On the real programs, 80 KiB of a late archive's first view of 8.7 MB were zeroed. It served its past and restored the file in 3 of 3 runs, and lost it in one run with the parity deleted.
