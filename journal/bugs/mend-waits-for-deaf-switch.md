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

**Later.** Three repairs still waited, though a sound way existed. `TestARepairWaitsForNoSwitchThatItCanDoWithout` in internal/controller/forwarding plays each, and two are fixed.

- Three deaf switches lay on the three cheapest ways. The view dates a break, so a repair now gets one more rival for each 0.75 s that it has waited, up to 16. A healthy repair gets none.
- The cut was behind a switch that was [not back from a recovery](recovery-trusts-old-flows.md). The path is now repaired if a switch with one of its spare rules has lost a link to such a switch.

**Open.** The path must change its firewall, and one of its ends has no agent. (One with a full table [is served](new-firewall-waits-for-last-switch.md).) Labels [name their firewall](../naming-the-waypoint.md), so the whole path is laid again. A rule could rename the firewall on the way, and rejoin the old path.
That was not built: the rules past it would name a firewall that their packets had not passed, and any one switch could no longer stop a path whose firewall has lost its role.

**With source routes.** No transit switch needs a rule, so none can hold up a repair. Still open: a new firewall needs a new rule at both ends, since the tags bind it. `TestAPathGetsAnotherFirewallThoughItsLastSwitchHasNoAgent` in internal/controller/paths shows that.
A second chain, laid in advance by another firewall, would let a path whose egress is deaf move by its ingress alone. It was not built: it costs two more rules for each service under a policy, and does nothing for a deaf ingress.
