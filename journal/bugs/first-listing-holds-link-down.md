# first-listing-holds-link-down

**Found by** a model tester, on real processes.

**How it showed.** A driver's `Flows` took 40 s. A port that went dark 5 s after the agent's restart stayed usable until the listing ended.

**Cause.** The boot waited for the first listing, and so did the survey that reads the ports.

**Fix.** The boot and the reading of ports wait only for `Ports`. Rules, and the comparison of flows, still wait for the listing. See [links before flows](../links-before-flows.md).

**Test.** `TestASlowFirstListingHoldsUpNoChangeAndCostsTheViewNoFlow` and `TestAReconcileFindsADarkPortWhileFlowsAreBeingListed` in internal/switches/reporter, and the case `agents/first-listing-holds-link-down`.
