# expired-route-stays

**Found by** the model testers who drew up this round's list of bugs.

**How it showed.** An IPv6 route through the firewall expired, and packets went round it. `trace` showed the old way, and `audit` ended with 0.

**Cause.** Linux passes such a route over long before it tells of its removal.

**Fix.** The agent reads lifetimes, and surveys when the first ends. It also surveys unasked, for about 1% of the time, since a lifetime can be cut short with no event.

**Test.** The case `routers/expired-route-stays`, and `TestARouteGoesWhenItsLifetimeEnds`.
