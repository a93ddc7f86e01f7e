# seal-on-bare-mount-point

**Found by** a tester (a model), on the real programs, as a relative of [controller-starts-on-bare-mount-point](controller-starts-on-bare-mount-point.md). **Area:** ops.

**How it showed.** Four controllers' folders had been copied to volumes, which were mounted on top. After the loss of a site they booted without those volumes, and rightly did not start.
`recover seal` then sealed the old copies, each with "memory whole". The draft said "No saved update is lost", though it lacked a certified policy. Once the volumes were back, the cluster was not fresh within a minute.
`inspect` and `vouch` passed such a copy too.

**Class:** wrong, and a loss if the operators go on from the copies.

**Cause.** Only a controller's start read `trust.volume`.

**Fix** (the same model). Every command that finds a controller's folder checks that note first, and so does `join`.

**Tests.** `TestNoCommandTakesACopyInTheBareMountPointForTheFolder`; `lab/cases/ops/seal-on-bare-mount-point`.
