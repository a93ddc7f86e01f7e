# Switches' faults raised no alert until the first service

**Found by** a model, as a tester who wrote none of the code.

**How it showed.** While a cluster was being installed, `cairnctl links` named a switch with foreign flows, and `cairn_switch_faults` stayed 0. So `host_open` would not have paged either.

**Cause.** The metric was counted from the index of the services, which is not built until there is one.

**Fix.** `lookup.CountFaults` reads the view's own records, as `links` does. The fabric's second list of them is gone.

**Test.** `TestFaultsAreCountedWithNoServiceButNotOnADrainedLink`, and `lab/cases/answers/faults-unalerted-without-services`.

**Cost.** Each count looks at every switch's conditions. Counts are paced to a tenth of one core, and run only while somebody scrapes.
