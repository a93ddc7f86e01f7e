# A drained link raised an alert

**Found by** a model, as a tester who wrote none of the code.

**How it showed.** A link was drained, and its circuit cut while its ports kept their light. `CairnSwitchFaults` fired for as long as the work lasted, and hid any real fault meanwhile.

**Cause.** The count of links that are down left drained ones out, and the count of faults did not.

**Fix.** `lookup.CountFaults` leaves out `gate_shut` and `no_room` of a drained link.

**Test.** `TestFaultsAreCountedWithNoServiceButNotOnADrainedLink`, and `lab/cases/answers/drained-link-raises-alert`.
