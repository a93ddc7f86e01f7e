# drop-waits-behind-turns

**Found by** the fixer of [drop-waits-for-repeated-first-rules](drop-waits-for-repeated-first-rules.md) (a model), as what that fix left.

**How it showed.** A new policy's drops waited for the turns that were decided before them: 0.23 s, and 5 to 7 s on a slow bridge.

**Cause.** The driver wrote decisions strictly in order.

**Fix.** A drop, or the removal of a label's rule, is copied to a bundle that goes next, and cancels the earlier steps for its rule. The original keeps its place, so a copy that is refused loses nothing, and repeats cannot starve the queue.
In a swap of first rules a cancelled step is replaced by the drop, or the swap would be a bare removal. The removal of a first rule never overtakes, since packets would fall to other flows.

**Tests.** `TestAStopWaitsForNoQueuedStepAndIsUndoneByNone` in agent/ovs plays 500 random queues against a table that takes all in order, and fails without the fix. `TestASwapThatIsOvertakenStillReplacesWhatItRemoves` has the swap.
The slow bridge was not timed again.

**Cost.** Behind a backlog such steps are written twice. The driver cannot tell a sweep from a withdrawal, so a sweep's removals overtake too. A drop still waits for the bundle that is being written.

**Wrong guess.** A drop that found the queue empty seemed to need no copy. The random test showed that later copies then overtook it.
