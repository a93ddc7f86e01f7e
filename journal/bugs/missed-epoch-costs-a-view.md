# missed-epoch-costs-a-view

**Open.** A controller that misses the end of an epoch catches up by pieces of the view, however few blocks it lacks. With 120,000 switches in a storm, that took 3.9, 4.4 and 5.0 s for gaps of 225 to 379 versions.
In the same moments, others closed gaps of 158 to 535 versions within an epoch in 0.3 to 1.1 s.

It shows when two controllers are pardoned in turn, since the second order ends the epoch while the first is restarting. If two more fail before it votes, there is no quorum. See [national-marathon](../national-marathon.md).

**Cause.** The follower starts a transfer whenever its target is of another epoch than its head.

**What would fix it.** Fetch the old epoch's last blocks, and enter the new one as a voter does. Until then, let one pardoned controller vote before pardoning the next.

**Test.** `TestAShortGapThatEndsAnEpochIsClosedByBlocks` in internal/replica/catchup.
