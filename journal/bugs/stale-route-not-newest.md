# stale-route-not-newest

The project's own notes admitted it, and a model wrote this page.

**How it shows.** With too few controllers in reach to sign, a route is of an older version than they can prove. It is tagged stale.

**Cause.** The network that the client has loaded stands in for later versions, for as long as it took to load. Otherwise the client would do nothing but load.

**Fix.** It serves a later version only for the reads that waited for its load, and for one whose deadline is nearer than two loads take. The latter still starts the load, for the next read.

**Cost.** A client that reaches only one or two controllers of a working cluster loads all the time, and a route with no deadline waits for that. Fetching only the changes was not built.

**Test.** `TestAStaleRouteIsOfTheNewestVersionInReach` and `TestAStaleRouteIsOfAnOlderVersionIfItsDeadlineAllowsNoLoad` in client.
