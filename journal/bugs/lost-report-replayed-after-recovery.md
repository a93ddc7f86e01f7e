# lost-report-replayed-after-recovery

**Found by** the tester of the operator's tools (a model), on a real cluster.

**How it showed.** After a recovery from a backup, switches claimed a boot number that the lost versions had used. One lying controller submitted that boot's old reports,
which were next in their streams, and a cut link came up.

**Cause.** Streams went back, and only a boot's first report holds its nonce.

**Fix.** The recovery itself moves every stream past all earlier boots, so an old report is a replay from the recovered version on, also before its switch has booted. A switch that is
enrolled again starts there too; at first I had thought only of those in the recovered plan. [after-a-recovery.md](../after-a-recovery.md) has the ways not taken, and the cost.

**Tests.** `TestARecoveryMakesEveryLostReportAReplay`, `TestNoBootIsUsedTwiceAcrossARecovery`, and two planted bugs that the simulator catches.
`TestARosterThatNamesNoRecoveryMovesNoStream` holds stored orders to their roots.
