# A path with new constraints keeps the backups of its old ones

**Found by** seed 920992 of the deriver's property test, the only one in 2,000.

**How it showed.** A service was told to avoid a duct. Its path met that, and no new one could be laid. At the next failure its packets took a backup through the duct.

**Class.** leak: packets cross what they must avoid.

**Cause.** The old chain stood in until its successor was ready, and went on writing its old class into the header. It was stopped only once the view showed it on a backup.

**Fix.** The first round under the new constraints rewrites its rules with the class that has no backups. A tag does not bind the class, so no packet is lost.

**Test.** `TestAPathThatAwaitsItsSuccessorTakesNoForbiddenBackup` in internal/controller/paths.
