# reads-time-out-after-outage

What is left of it is a stated limit. The project's own notes admitted it, and a model wrote this page.

**How it showed.** With 120,000 switches, [two pardons and a wiped disk](../national-marathon.md) cost the quorum, and 860 to 2,219 reads timed out, where they should have been stale.

**Likely cause.** With too few signers a route waits for the client to load the whole network. The test shows that way to a timeout. The drill was not played again, so it is not known to be the only one.

**Fixed in part** (another model). When a quorum is lost, the controllers that are left often differ by a version. The client went for the newest, which too few could sign, and loaded the network, though three could have signed the one before.
Now it turns to that one after half of its deadline, and the load goes on for later reads. `TestAStaleRouteIsSignedAtAnOlderVersionIfTheNewestLoadsTooSlowly` shows it.

**The load is shorter** (a third model). It fetched the plan's head, the plan page by page, and only then the switches' records, since it needed their number. One request of 128 probes now bounds that number,
so the plan and the records come side by side. `BenchmarkFirstRouteFromTwoControllers` times a new client, with round trips of 30 ms, and with both servers on the same 4 cores of an EPYC. Each figure is the mean of two loads.

| Switches | Before | After | With no delay, before |
|---|--:|--:|--:|
| 12,000 | 1.4 s | 1.0 s | 0.9 s |
| 120,000 | 11.8 s | 6.7 s | 4.3 s |

**What no fix removes.** Two controllers may both lie, so their word cannot show that a route is the cheapest. Any switch that the client has not read, within the route's cost of its ends, may hide a cheaper way. For a long route that is much of the network.
So a first route whose deadline is shorter than the load still fails. The load goes on, and serves later reads.

| Option | Verdict |
|---|---|
| Prove only the route's own links and its policy | Not built. It is quick, and cannot loop or miss a firewall, but two liars could pass off a dear route as the right one. |
| Put distances under the root | Not built. Every commit would pay for what only an outage needs. |
| Keep a network ready in every client | That is `Client.Copy`, for those who want it. |
| Remember signed routes | It helps only the pairs that were asked before. |

**Test.** `TestAStaleRouteKeepsItsDeadlineWhileTheNetworkLoads` in client now passes. It allows two slow proofs in turn, so it shows the saved round trips, and not a large network.
