# drain-misnames-on-parallel-links

**Found by** a model, as a tester who wrote none of the code.

**How it showed.** `simulate` and a drain named `basic`, and `gold` was stopped.

**Cause.** A status names switches, so the forecast guessed which parallel link a path took.

**Fix** (a model). The forecast reads the switches' rules, and plays the controllers' own rounds on them. See [foretelling-overbooking.md](../foretelling-overbooking.md).

**Test.** `TestSimulationsAndPreviewsNameTheServicesThatTheControllersStopForWantOfRoom`, and the case.

**Cost.** As in that entry.
