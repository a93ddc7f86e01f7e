# old-disks-after-failback

**Found by** the model testers who drew up the list of bugs of 13b75d06.

**How it showed.** Three controllers moved to standby machines, and a drain was saved. They went back to their first machines and old folders. With two peers that had been down, they gave a linearizable read without the drain.

**Cause.** The copies had voted as the same incarnations, so each first machine's watermark still passed its old folder.

**Fix.** A folder names its machine, and on another it votes only as a new incarnation. See [moved-folders](../moved-folders.md).

**Test.** `TestAMovedFolderVotesOnlyAsANewIncarnation` and `TestFoldersThatNobodyCanReadmitWaitThoughVouchedForAndCanGoBack` in internal/replica, `TestAWatermarkThatAFolderHasLeftPassesNoOldCopy` in internal/controller; `lab/cases/admitted/old-disks-after-failback`.
