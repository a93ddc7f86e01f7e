# two-kills-skip-survey-mark

**Superseded.** The doubt is now [a mark in the stream](../rules-version.md#what-was-straightened-and-what-was-not), which no boot changes.

**Found by** the tester of the switches' calls and of blame (a model), by reading the fix for [recovery-trusts-old-flows](recovery-trusts-old-flows.md), and then on seven real controllers. It was never released.

**How it showed.** After a recovery from a backup, an agent that installs rules was killed twice, each time when its boot report had left and its next report had not. `audit` then named no switch, and
took the backup's three flows for the switch's, which had two others. That was so in four runs of four. After one kill `audit` named the switch. The first kill must fall within one commit, and the second within 15 ms.

**Cause.** `Position.Restored` holds only for the boot that the recovery gave and for the one after it. A second boot report with nothing behind it ends the doubt, although `rule.Unsurveyed` has not been added.
The next run sees a stream that is not restored, and so does not add it either. The backup is believed until that run's survey is in.

**Fix** (as the tester proposed). In a cluster that has been recovered, a stream is restored whenever its last report is a boot report, whichever boot that is.

**Cost.** In such a cluster every later start of an agent puts its switch in doubt until its next report, which follows within a commit. Paths through it are left alone meanwhile.

**Test.** `TestBootsAloneDoNotEndTheDoubtAfterARecovery` in internal/switches/reporter.
