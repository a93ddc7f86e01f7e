# overbooking-forecast-wrong

**Found by** a model that reviewed the tests. The forecast's test allowed any 6 wrong trials of 128.

**How it showed.** `simulate`, previews and drains named another service than the one that was then stopped for want of room, or none.

**Cause.** `internal/cli/change` restated placement, and guessed links and rates from a status. It knew nothing of a service's record of [its right](../a-right-to-room.md).

**Fix** (a model). The forecast reads the switches' rules, and plays the controllers' own rounds on them. See [foretelling-overbooking.md](../foretelling-overbooking.md).

**Test.** `TestSimulationsAndPreviewsNameTheServicesThatTheControllersStopForWantOfRoom` allows no wrong trial. What is left is [large-shortage-depends-on-timing](large-shortage-depends-on-timing.md).

**Cost.** Forecasts take far more CPU. That entry has the figures.
