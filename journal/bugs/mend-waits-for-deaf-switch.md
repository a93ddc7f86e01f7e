# mend-waits-for-deaf-switch

**Found by** the tester of the clients and connectors (a model), on real bridges.

**How it showed.** A service's link was cut. The cheapest way round crossed a bridge whose table was full, and a dearer way worked. No packet arrived
in the 21 s that were watched. With room in the table, the path was mended at once.

**Cause.** Every round derives the same detour, and only absent switches are avoided. Nothing notices a switch that leaves its change undone. One with a
full table never turns absent, and one that has lost the controllers does so after 150 s.

**Fix.** A round remembers nothing, so it cannot time a switch. But the cycle is a clock: a repair that is unfinished at the service's review gets up to two
rivals, each without the switches that the ways before it wait for. The first to be reported whole takes the traffic, and the sweep clears the rest.

**Test.** `TestAMendGoesRoundASwitchThatInstallsNothing` in internal/controller/forwarding.

**Cost.** Such a path is mended at its review, not at once: after 2 s in the one run on real bridges. A healthy repair that happens to span a review lays rivals for nothing.
Three deaf switches on three ways in turn still hold a path up.

**Tried.** The first rival was the plain route. That cures only a patch that differs from the route, and here they were the same.

**Open.** Three repairs still wait, though a sound way exists. `TestARepairWaitsForNoSwitchThatItCanDoWithout` in internal/controller/forwarding shows each.

- Three deaf switches lie on the three cheapest ways, since there are only two rivals.
- The path must change its firewall, and one of its ends is deaf. Labels [name their firewall](../naming-the-waypoint.md), so the whole path is laid again.
- The cut is behind a switch that is [not back from a recovery](recovery-trusts-old-flows.md). The path is left alone until that switch is back or found silent, which takes up to 150 s.
