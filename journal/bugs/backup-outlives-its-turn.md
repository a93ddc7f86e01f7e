# A backup carries a path that the status calls stopped

**Found by** seed 9322 of `TestNoRecoveryThatLosesChangesMisleadsAPacket`, 1 of 1,000.

**How it showed.** A service's status was `rewired`, and its packets arrived. They crossed a drained switch, and did so for good.

**Class.** wrong answer, and a drain that is not kept.

**Cause.** The path crossed a dead switch, whose onward link then left the plan, here by a recovery. Nobody can follow such a header, so the path counts as stopped.
But the backup round the dead switch skips the unknown hop, and still delivers. A repair usually replaces the path at once. Here the drain left no route, and unused backups were kept for as long as their link was down.

**Fix.** A backup whose turn has left the plan is removed at its switch's next review of backups: within 2.5 s in a calm, or 7.6 s among over 20,000 switches. Until then the status errs on the side of "stopped".

Removing the path instead would not do: a service whose ends lie on two islands is not visited.

**Test.** `TestNoBackupGoesOnRoundALinkThatHasLeftThePlan` in internal/controller/paths.
