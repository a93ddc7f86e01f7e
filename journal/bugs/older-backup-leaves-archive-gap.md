# older-backup-leaves-archive-gap

**Found by** the testers who drew up the list of bugs (models), on real programs.

**How it showed.** The cluster was recovered from a backup that was older than a change of operators. An archive that had never stopped lacked the recovery's version for good.

**Cause.** The draft gives the backup's view each roster since then. The archive gave it only the order's, and so did not reach the order's root.

**Fix.** The archive applies the same rosters, by `durable.UnderNewestRoster`.

**Test.** `TestAnArchiveCrossesARecoveryFromABackupOlderThanTheRoster` in internal/mirror.
