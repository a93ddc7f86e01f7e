# reads-time-out-after-outage

It is open. The project's own notes admitted it, and a model wrote this page.

**How it showed.** With 120,000 switches, [two pardons and a wiped disk](../national-marathon.md) cost the quorum, and 860 to 2,219 reads timed out, where they should have been stale.

**Likely cause.** With too few signers a route waits for the client to load the whole network. The test shows that way to a timeout. The drill was not played again, so it is not known to be the only one.

**Fixed in part** (another model). When a quorum is lost, the controllers that are left often differ by a version. The client went for the newest, which too few could sign, and loaded the network, though three could have signed the one before.
Now it turns to that one after half of its deadline, and the load goes on for later reads. `TestAStaleRouteIsSignedAtAnOlderVersionIfTheNewestLoadsTooSlowly` shows it.

**What is left.** With fewer than three in reach, only the whole network proves a route. To keep one ready in every client was not built: it is what `Client.Copy` does, at a cost that a plain client should not pay.
To remember signed routes would help only the pairs that were asked before.

**Test.** `TestAStaleRouteKeepsItsDeadlineWhileTheNetworkLoads` in client. Slow proofs stand in for a large network.
