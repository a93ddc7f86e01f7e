# policies-freeze-repairs

**Found by** a model, as a tester who wrote none of the code, on real programs: `lab/cases/placement/policies-freeze-repairs`.

**How it showed.** With 39,800 policies, any change of the plan held up all repairs for 10 s or more.

**Cause.** The deriver looked for each policy in the other plan's list by a linear search. Finding a service's policy, and those into its region, was linear too.

**Fix.** `Plan.Via` searches the sorted list, and `Plan.ViasInto` is made once for each layout.

**Tests.** The case, which counts CPU time, and `BenchmarkReplanAmongPolicies`: the round takes 21 ms with 40,000 policies. The search allocated nothing, so no untimed test shows it.

**Cost.** None.
