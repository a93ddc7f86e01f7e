# clean-reboot-stops-writes

**Found by** the model testers who drew up the list of bugs of 13b75d06.

**How it showed.** Two controllers were down, and a third machine was rebooted in order. Five honest controllers were connected, and saved nothing until `cairnctl vouch`.

**Cause.** The reboot takes the watermark, and without one a start needs five answers.

**Open.** Any rule that lets it vote also lets an old disk vote beside two liars, and erase what was saved. The argument is in [moved-folders](../moved-folders.md). So is a second attempt, in which the stop names its witnesses: by argument it would pass this case, and make six other outages wait. The wait stays.

**Test.** `lab/cases/admitted/clean-reboot-stops-writes`.
