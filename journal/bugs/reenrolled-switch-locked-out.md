# reenrolled-switch-locked-out

**Found by** the tester of the operator's tools (a model), on a real cluster.

**How it showed.** Two switches were enrolled again after a recovery, in the other order. One's running agent hung up on every home, since its records were "of switch 4, not 3".

**Cause.** The agent took its number once.

**Fix.** It forgets its number at a recovery. A home proves the enrolment unasked only as a connection begins, and a kept controller's connection may outlast the recovery, so
an agent without a number now asks for that proof. It costs one more query to each home. See [after-a-recovery.md](../after-a-recovery.md).

**Test.** `TestASwitchTakesTheNumberThatItGetsAfterARecovery`.

## A race that the fix left

**Found by** a model, when the tester's script failed once in a run of all such scripts, and then once in twelve more.

**Cause.** A switch sends its waiting reports as soon as it is connected. One under the old number was an offence, so the home hung up, often before the switch had read the order and the record that would have put it right.
A switch that knew only one controller of the new list met that one as a scout, and so tried again only after all the others, with longer and longer waits. The race was as old as the first fix, and the script had passed by luck.

**Fix.** A home passes over a report under another number if its boot is from before the last recovery. A second reader (a model) noted the cost: any bytes that claim such a number and boot are dropped unread, and not held against their sender, like the replay of one of its own reports.

**Test.** `TestAReportUnderANumberFromBeforeARecoveryEndsNoConnection` in internal/controller/gateway.

**With no sessions.** The last test is `TestAReportUnderANumberFromBeforeARecoveryIsNoOffence` in internal/controller/delivery.
