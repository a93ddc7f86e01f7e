# Paths stay on a firewall with no filter, if they must cross it

**Found by** a model, as a tester who wrote none of the code.

**How it showed.** Two firewalls stood in a row. The first lost its filter, and both services stayed down there, though they crossed the second anyway.

**Cause.** A route could do without a waypoint only by keeping off the whole switch. A waypoint at the service's own end never counted as failing.

**Fix.** If no route keeps off the switch, or it is an end, the route is filtered at the best of the eight sound switches of that role that are the fewest hops from it.

**Rejected.** A search that skips some waypoints would be exact, but the router's hierarchy and bounds are shared by all questions about a version, and have the waypoints built in.

**Cost.** One breadth-first search for each failing waypoint in a round, and up to eight routes for each such service. The route need not be the cheapest, and one whose constraints bar all eight stays down.

**Tests.** `TestAPathIsFilteredElsewhereThoughItMustCrossTheFirewallThatFails` in internal/controller/paths, and the case.
