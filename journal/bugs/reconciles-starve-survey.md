# reconciles-starve-survey

**Found by** a model tester, on real processes.

**How it showed.** A driver with 100,000 flows called `Reconcile` every 2 s. The view never got its flows, and no call was certified.

**Cause.** Each call began the survey again at its first page, and each listing paused it.

**Fix.** A survey runs to its end, and waits only for the listing that was wanted before it began. Calls that come meanwhile share the next. See [links before flows](../links-before-flows.md).

**Test.** `TestFrequentReconcilesAreAllCertified` in internal/switches/reporter, and the case `agents/reconciles-starve-survey`.
