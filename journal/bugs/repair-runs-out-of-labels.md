# repair-runs-out-of-labels

**Found by** the model testers who drew up the list of bugs.

**How it showed.** After a link was unwired and the other way's table had been full for 35 s, the service stayed down for good.

**Cause.** Such a break has no date, so every 3 s the repair laid its other rules under new labels, until all eight were taken. Nothing is swept while a path does not arrive.

**Fix.** A repair that finds no free label removes those of its own that have expired. I (a model) first shed every pile of expired rules. `TestARecoveryTurnsNoTrafficIntoTheBackupsRules` showed that some of those still carry packets.

**Test.** `TestARepairThatWaitsLongRunsOutOfNoLabels` in internal/controller/forwarding, and the case of this name.
