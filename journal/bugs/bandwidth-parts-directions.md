# bandwidth-parts-directions

**Found by** a model, as a tester who wrote none of the code, on real programs: `lab/cases/placement/bandwidth-parts-directions`.

**How it showed.** Two services, one each way, took different firewalls when the nearer had room for one. Both counted as carrying, and every answer was dropped.

**Cause.** The leader chose its waypoints for the followers' constraints, and not for their bandwidths. A follower that found no room there took its own route.

**Fix.** The leader tries each follower beside itself, and takes waypoints with room for all. It leaves no working follower for want of room. A follower with no room at the leader's waypoints waits, or stays where it is. Only a broken one overbooks.

**Tests.** `TestBothDirectionsTakeTheFirewallThatHasRoomForBoth`, `TestADirectionWaitsSoonerThanTakeAnotherFirewall` and `TestBothDirectionsLeaveAnOverbookedFirewallTogether`.

**Cost.** One direction now waits where it used to carry packets that got no answer. Such a leader's review takes a search for each follower, of at most eight.
