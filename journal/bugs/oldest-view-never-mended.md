# An archive's oldest view is never checked or repaired

**Found by** a model tester of the operator's tools, at 13b75d06.

**How it showed.** A second archive is added to a cluster that is older than its kept blocks. One bit of its first `.view` is damaged. It can then give no version of that stretch, and cannot replay the gap that its restart leaves. The first archive has every version, and never repairs it. By the code, an archive that was trimmed as the manual says is in the same position. In the control the bit is in the log, which is repaired.
It showed in 3 of 3 runs, and 2 of 2 controls passed. The case is `admitted/oldest-view-never-mended`.

**Promise.** A damaged file is a gap too, and two archives repair each other (P152).

**Class.** loss

**Cause.** `Scrub` in `internal/mirror/archive/survey.go` skips every view but the founding one and a recovery's, since "any other view can be made from the one before it". The oldest has none before it. `filler.mend` in `internal/mirror/fill.go` rebuilds only from the archive's own earlier views, `Gaps` wants no block before the oldest, and archives exchange no views.

**Fix.** The scrub reads each view that no log leads up to. One that cannot be rebuilt is fetched from another archive, through the controllers, as a proof and Merkle pieces. See [copies and room](../copies-and-room.md).

**Test.** `TestAnArchiveMendsItsOldestViewFromAnother`, and `lab/cases/admitted/oldest-view-never-mended`.
