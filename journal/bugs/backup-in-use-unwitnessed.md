# backup-in-use-unwitnessed

**Found by** a tester (a model), by reading the new status code.

**How it showed.** A service whose path has a link with both ends absent is down, as `unheard`. One whose backup in use had such a link counted as carrying. So did one whose backup led into a switch that was not back from a recovery.

**Cause.** Only the direct hop was asked for its witnesses.

**Fix.** One function judges the hops that the packets take, whichever they are. A backup that is not in use still counts as ready across such a link.

**Test.** `TestABackupInUseNeedsAsMuchWitnessAsAPath` in internal/query/census.
