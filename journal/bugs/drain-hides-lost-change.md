# drain-hides-lost-change

**Found by** a model, as a tester who wrote none of the code, on the real programs. **Class:** a loss that is not named, after a recovery with `--accept-loss`.

**How it showed.** Removed controllers behind a cut certified the removal of a stolen key. After the line was mended, that desk's first command was `drain`. Neither it, nor `status` or `plan show` after it, named the lost change, and the key worked.
`CairnVersionsLost` fired, and the manual sends the operator to those commands to learn what was lost.

**Cause.** `Folder.Lost` walks back from the newest receipt, and stops at the first that the cluster has. A drain leaves such a receipt, and prints no `LOST` line itself.
[The fix's record](cut-off-removed-quorum-saves.md) says "until the desk has a newer receipt". docs/operating/recovery.md has no such condition.

**Fix** (the model that wrote the first). All receipts are looked at, and only suspects are verified. A loss is named until its receipt is deleted, and the line gives the file. After a recovery those three commands read up to 1,000 small files.

**Tests.** `TestALaterChangeHidesNoLoss`, and `lab/cases/saved/drain-hides-lost-change`.
