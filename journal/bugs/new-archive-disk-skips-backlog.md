# An archive on a replaced disk never fetches what it could not write

**Found by** a tester (a model) of the operator's tools, at 7abe3d43.

**How it showed.** The volume of a running mirror's archive went away. A link was cut and mended, and the plan was changed. An empty volume was then mounted in its place, and the mirror logged `the archive can be written again`.
The controllers had every block. But `history` showed neither the cut nor the change, also after a restart, and said `NOT SEARCHED`. `cairn_mirror_missing_versions` was 0.
It showed in 3 of 3 runs. In 2 of 2 controls the mirror was stopped before the new volume was mounted, and it fetched both.

**Promise.** docs/operating/mirror.md: "If its disk fills or fails, it goes on answering, counts what it could not write in `cairn_mirror_missing_versions`, and fetches that once it can write again." Also P151.

**Class.** loss

**Cause.** When writes work again, `Archive.leap` saves the newest view. That is now the folder's oldest, and `Gaps` (mirror/archive/gaps.go) wants nothing before the oldest view: it takes those versions for pruned ones.
So they are neither fetched nor counted. By the code the next claim also frees the controllers to delete them.

**Fix** (another model). The archive keeps in memory the version that it last wrote. A flush that finds no view in the folder saves that one first, so all after it is an ordinary gap. That also covers files that vanish with no failed write.
To save the founding view was the other way. It would ask for the whole history again, and in an old cluster nothing could be replayed from it. What was on the old volume counts as pruned.

**Cost.** One old view stays in memory while the archive is stalled.

**Test.** `TestAnArchiveOnANewDiskFetchesWhatItCouldNotWrite` in internal/mirror/archive.
