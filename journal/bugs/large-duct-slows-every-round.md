# large-duct-slows-every-round

**Found by** a model, as a tester who wrote none of the code, on real programs: `lab/cases/placement/large-duct-slows-every-round`.

**How it showed.** With half of 45,000 links in one risk group, each new service took 1.5 to 3 s.

**Cause.** Checking a backup copied all the links of its hop's ducts into a map, for each turn of each switch.

**Fix.** It searches the duct's sorted list, which the plan has anyway. A pair's ban also names each duct once.

**Tests.** `TestCheckingBackupsCostsTheSameInALargerDuct`, which counts the bytes that rounds allocate.

**Cost.** None.
