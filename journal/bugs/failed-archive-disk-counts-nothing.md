# A failed archive disk counts no missing version

**Found by** a tester (a model) of the operator's tools, at 7abe3d43.

**How it showed.** The volume of a running mirror's archive went away. The mirror logged `the archive takes no more versions`, and stayed ready. For the 20 s that the case waits, `cairn_mirror_missing_versions` stayed 0.
It showed in 3 of 3 runs. In 2 of 2 controls the volume was full instead, and the count rose.

**Promise.** docs/operating/mirror.md: "If its disk fills or fails, it goes on answering, counts what it could not write in `cairn_mirror_missing_versions`". `CairnArchiveGap` rests on that count (P224).

**Class.** wrong

**Cause.** `Mirror.claim` (mirror/claim.go) sets the gauge only after `Gaps` succeeds, and `Gaps` lists the folder. It also sends no claim, so by the code only `CairnArchiveAway` would fire, if the controllers count a repeated claim as silence.

**Fix** (another model). The gauge no longer needs the folder. It is the gaps that were last seen, and all since the archive stalled.

**Test.** `TestAMirrorCountsWhatItsFailedDiskMissesAndSetsUpTheNextOne` in internal/mirror.
