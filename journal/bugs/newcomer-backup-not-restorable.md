# newcomer-backup-not-restorable

**Found by** the tester of the operator's tools (a model), on a real cluster.

**How it showed.** `backup` and `inspect` passed a file from a newcomer that had not caught up. `restore` refused it: version 0 is not certified.

**Cause.** Only `restore` checked that the head is final.

**Fix.** `backup`, and `inspect` of a backup, make the same check. That also refuses a version that a later recovery gave up, which a test for version 0 would miss. A founding folder still passes
`inspect`, and so does sealed evidence, which is not for restoring. It costs one certificate's check.

**Test.** `TestNoBackupPassesThatCannotBeRestored`. `TestANightlyBackupReplacesOnlyAnOlderBackup` had used folders at version 0 as its older and foreign ones; they now hold blocks.
