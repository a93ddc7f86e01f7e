# dark-port-delivered

**Found by** the model testers who drew up this round's list of bugs.

**How it showed.** A router's port to its hosts lost its carrier. Every packet was lost, and `trace` said "delivered".

**Cause.** Linux keeps the route, and the agent reported a carrier only for links.

**Fix.** It reports the port as [dark](../port-traits.md), and the way ends as a black hole.

**Test.** The case `routers/dark-port-delivered`, and `TestWhatNoRouteShowsIsReported`.
