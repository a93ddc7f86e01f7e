# repair-depends-on-cached-islands

**How it shows.** Two honest controllers decide differently at one version, so they sign different roots for the whole round. One patches a service's path, and one that has restarted has its first switch drop it. It takes a path with a gap, whose ends are joined only by a link that is down and still delivers, as by a bypass over a drained link.

**Cause.** A repair gives up at once if its ends are known to lie on different islands. That was a mere short cut while paths used only usable links. A patch that keeps a bypassed link can succeed across islands, so the cache decided: it learns of a split only when it floods again.

**Fix.** A patch keeps such a link only if usable links join its ends too. So a patch implies a route again, which parking relies on as well. Skipping the short cut for such paths would have kept more of them working, but they could then never be parked.

**Test.** `TestARepairDoesNotDependOnWhichIslandsAreKnown` in internal/controller/forwarding. Two seeds in 400 of `TestTurmoilLeavesTheStatusTrueAndNothingUndone` found it.
