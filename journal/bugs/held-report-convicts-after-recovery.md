# held-report-convicts-after-recovery

**Found by** the reviewer of the agreement core (a model), by reading and then on a real cluster.

**How it showed.** A controller ran on through a recovery, holding a report of a switch whose enrolment was lost. Another switch got that number. The controller sent the
report in its lane, and was convicted of forgery.

**Cause.** It verified its reports again when the epoch began, but under the old view, as the new one had yet to be fetched. The verdict then outlived the key.

**Fix.** A report from before the recovery is now a replay, and is dropped when the recovered view arrives ([after-a-recovery.md](../after-a-recovery.md)). I first took that to be enough. It is not:
the holder of a lost key can sign for the new boots while the home still has the old view. So `Home.Jump` also verifies everything again when the view is of another recovery.
That costs one more check of what a kept controller holds.

**Tests.** `TestAVerdictUnderAKeyThatARecoveryLostDoesNotCount`. The simulator's recoveries from a backup keep controllers running with held reports, and swap two numbers.
