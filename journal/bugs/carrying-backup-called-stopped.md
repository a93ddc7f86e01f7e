# A service was called down while its backup carried

**Found by** a model, as a tester who wrote none of the code.

**How it showed.** A dead switch's onward link was unwired. For some seconds the status said `down`, while the backup round that switch delivered every packet.

**Cause.** A header with a number that is no longer in use cannot be followed, and that was taken for a stop. The backup skips that hop.

**Fix.** While such a backup is installed and its own links carry, the service is `unknown`, with the reason `untraced`. Following the header on from the backup's end would say more, but a service's course would then depend on backups, for a state that lasts seconds.

**Test.** The case `answers/carrying-backup-called-stopped`, and `TestAServiceIsNotCalledDownWhileABackupSkipsALinkThatHasLeftThePlan` in internal/query/census.
