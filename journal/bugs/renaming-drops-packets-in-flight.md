# renaming-drops-packets-in-flight

**Found by** the tester of labels (a model), by reading [the fix that names the firewall](../naming-the-waypoint.md), and then on real bridges.

**How it shows.** After the upgrade a path under a policy is laid again. Its old rules went 61 ms after the first switch had turned, where the manual promises a second and no loss.
With one cable that took 150 ms, 6 and 9 packets of a stream of 100 a second were lost, and with 30 ms one. An ordinary move off the slower cable lost none. It happens once for each path.

**Cause.** Once the turn is reported, the old rules are spare, and their labels name no waypoint. `removeOutlaws` takes such rules away at once, and does not leave them to the sweep.

**Test.** `TestAnInheritedPathOutlastsItsPacketsInFlight` in internal/controller/forwarding.

**Fix**, as the tester proposed. Beside a path that is seen to arrive, a spare rule with a label of the fourth release is left to the sweep, if it fits its switch's role and delivers where it should.
The first switch has then reported its rule, and no decision of that release can follow it. While the path is not seen to arrive they still go at once.

**Cost.** The old rules stay for up to two reviews, as after any move. So `TestAnInheritedPathComesToNameItsFirewallWithNoLoss` waits for a third cycle before it counts what is left.

**Tried since** by the tester of labels (a model): the three runs with a slow cable lost no packet after the fix.
