# clock-glitch-revives-drain

**Found by** the model testers who drew up this round's list of bugs.

**How it showed.** The controllers' clocks went back a day for 3 s. Block time then stayed a day behind, and a drain that had run out held again.

**Cause.** `Clock` lets time run no faster than the monotonic clock until the last drain's end. A drain that had ended counted again once the time was before it.

**Fix.** The clock remembers which ends it has passed.

**Not changed.** While the clocks are wrong, block time follows them and the drain holds. Controllers that all start in that time cannot tell that it had ended.

**Test.** `TestClocksThatWentBackAreNotHeldBehindADrainThatHadEnded`, and the case.
