# drain-beside-contested-switch

**Found by** the model testers who drew up this round's list of bugs.

**How it showed.** In a ring of three with one switch contested, the link between the other two was drained with no objection.

**Cause.** The guard had its own test of a usable link, which knew nothing of contests.

**Fix.** It judges the preview's `Cabling`. See [foretelling](../foretelling-stops.md).

**Test.** `TestADrainDoesNotCountOnASwitchThatCannotTakeTheTraffic`, and the case.
