# drain-overlooks-one-switch-service

**Found by** the model testers who drew up this round's list of bugs.

**How it showed.** A switch was drained to be powered off. A service between two of its ports was not named.

**Cause.** The guard took out the switch's links, and that path has none.

**Fix.** A service that starts at a newly drained switch counts as stopped.

**Test.** `TestADrainOfASwitchNamesTheServicesWithinIt`, and the case.
