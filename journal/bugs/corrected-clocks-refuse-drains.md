# corrected-clocks-refuse-drains

**Found by** a model, as a tester who wrote none of the code.

**How it showed.** Slow clocks were put right during a drain of a week. Every other drain was then refused for a wrong clock.

**Cause.** Block time [takes no step forward during a drain](../drains-and-clocks.md), and the guard compared it with the desk's clock.

**Fix** (a model). A controller's status gives its time of day. If more than f agree with the desk, the drain is taken, and lengthened by the lag. Dating it by block time alone would give the exact length, but a restart of the controllers would then end it early.

**Test.** `TestADrainIsTakenOnceTheClocksAreRightThoughBlockTimeIsHeldBehind`, and the case.

**Cost.** Such a drain can end late by the lag, which the command says. The last release's controllers give no time of day, so they are refused as before.
