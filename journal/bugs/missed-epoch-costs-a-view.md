# missed-epoch-costs-a-view

A controller that misses the end of an epoch catches up by pieces of the view, however few blocks it lacks. With 120,000 switches in a storm, that took 3.9, 4.4 and 5.0 s for gaps of 225 to 379 versions.
In the same moments, others closed gaps of 158 to 535 versions within an epoch in 0.3 to 1.1 s.

It shows when two controllers are pardoned in turn, since the second order ends the epoch while the first is restarting. If two more fail before it votes, there is no quorum. See [national-marathon](../national-marathon.md).

**Cause.** The follower starts a transfer whenever its target is of another epoch than its head.

**Fix** (a model). The controller enters the new epoch at once, as before, but aims its follower at the old one's last block, as a mirror does. From there it works out the anchor. If the blocks are gone, it takes pieces of the newest view.
To stay in the old epoch meanwhile would have been simpler, but would not help one that restarts with the change already on its disk.

One that has missed two changes, or a recovery, still takes pieces. Its log could not be replayed through an anchor that is not the newest.

**Test.** `TestAShortGapThatEndsAnEpochIsClosedByBlocks` in lab/sim. Its first form passed without the fix: a small gap was closed in the 100 ms before the epoch is entered. It replaces a test of the follower alone, which did not change.
