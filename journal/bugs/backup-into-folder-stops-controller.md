# backup-into-folder-stops-controller

**Found by** a tester (a model) who wrote none of the code, on the real programs.

**How it showed.** `cairnctl backup c1 c1/data/seal` succeeded, and the controller exited, since a file of its own had come from outside.

**Cause.** The backup in internal/rescue checked only a file that was already there.

**Fix.** `store.RefuseVital` refuses a name that any data folder needs, before anything is written. `recover seal` had the same fault, by reading, and would have put its evidence over the seal that it had just made. It has the same check.

**Tests.** `TestNoBackupOrEvidenceTakesTheNameOfADataFoldersOwnFile`, and `lab/cases/saved/backup-into-folder-stops-controller`.
