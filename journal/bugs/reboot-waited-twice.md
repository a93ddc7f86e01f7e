# A controller could wait twice for one reboot

**Found by.** The simulator, at seed 4007, which the search for a planted bug happened to play.

**How it showed.** After a power cut a controller got the extra answer that a reboot needs, and sent again a vote that it had stored before the cut. Its process was then killed.
The next one waited for the extra answer once more, though the machine had stayed up. With two peers down, that takes an operator's word. No answer was wrong.

**Cause.** Only a sync moves the watermark, and only a new vote asked for one. A controller with nothing new to vote for had no watermark.

**Fix.** A controller asks for a sync when the probe first shows its disk to be current, and its votes wait for that. It costs one sync for each reboot.
The oracle could have been taught to excuse a vote that is only sent again. That would have kept the needless wait.

**Test.** `TestARebootWaitsOnlyOnceThoughNoVoteFollows` fails without the fix.
