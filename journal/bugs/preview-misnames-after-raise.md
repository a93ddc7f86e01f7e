# preview-misnames-after-raise

**Found by** a model, as a tester who wrote none of the code.

**How it showed.** The preview of an unwiring named `basic`, and `gold` was stopped.

**Cause.** A change's file had no paths, so the preview and the guard of `apply` placed every service afresh.

**Fix** (a model). The forecast reads the switches' rules, and plays the controllers' own rounds on them. See [foretelling-overbooking.md](../foretelling-overbooking.md). The file keeps the result.

**Test.** `TestSimulateADrainAndAPreviewGoByThePathsThatTheServicesHave`, and the case.

**Cost.** A draft with no connection no longer guesses. It says that it does not know, and `apply` objects if a service would stop.
