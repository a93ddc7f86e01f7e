# reenrolled-switch-locked-out

**Found by** the tester of the operator's tools (a model), on a real cluster.

**How it showed.** Two switches were enrolled again after a recovery, in the other order. One's running agent hung up on every home, since its records were "of switch 4, not 3".

**Cause.** The agent took its number once.

**Fix.** It forgets its number at a recovery. A home proves the enrolment unasked only as a connection begins, and a kept controller's connection may outlast the recovery, so
an agent without a number now asks for that proof. It costs one more query to each home. See [after-a-recovery.md](../after-a-recovery.md).

**Test.** `TestASwitchTakesTheNumberThatItGetsAfterARecovery`.
