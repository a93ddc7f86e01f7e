# reads-time-out-after-outage

It is open. The project's own notes admitted it, and a model wrote this page.

**How it showed.** With 120,000 switches, [two pardons and a wiped disk](../national-marathon.md) cost the quorum, and 860 to 2,219 reads timed out, where they should have been stale.

**Likely cause.** With too few signers a route waits for the client to load the whole network. The test shows that way to a timeout. The drill was not played again, so it is not known to be the only one.

**A fix to try.** Keep a proved network ready in a client that asks for routes.

**Test.** `TestAStaleRouteKeepsItsDeadlineWhileTheNetworkLoads` in client. Slow proofs stand in for a large network.
