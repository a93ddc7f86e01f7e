# fast-clock-stops-writes

**Found by** a tester (a model), on the real programs, at 5be4ffd7. **Class:** stop.

**How it showed.** One controller's clock was five minutes ahead, and two others were down. After a change of the plan, nothing committed for two minutes. `status` showed no fault of the clock.

**Cause.** The [fix for backdated blocks](backdated-block-commits-late-change.md) held a change's end against the voter's own clock, and every new leader proposed the change again.

**Fix** (a model). A voter goes by the age of the block that the change was dated by. A change that still fails under f+1 leaders is dropped. `status` names a clock that is ahead. See [wrong-clocks](../wrong-clocks.md).

**Tests.** `TestAChangeCommitsThoughNeededClocksAreWrong` and `TestAChangeThatANeededVoterTakesForOverdueHoldsUpNoWrites` in lab/sim, and the case `ops/fast-clock-stops-writes`.
