# condition-on-a-long-file

**Found by** a tester (a model), in the [trial of writes](../writes-trial.md), before any release had it.

**How it showed.** `service put --if-revision 0` of 257 rows, of which the last existed, saved the other 256. The flag promises to change nothing then. The advice to run the command again could only fail.

**Cause.** A long file is several writes, and each has its own conditions.

**Fix.** The flag is refused for more than one write. To read the revisions first would leave a race.

**Test.** `TestAFailedConditionChangesNothingHoweverLongTheFile` in internal/cli/provision.
