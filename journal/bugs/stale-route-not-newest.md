# stale-route-not-newest

It is open. The project's own notes admitted it, and a model wrote this page.

**How it shows.** With too few controllers in reach to sign, a route is of an older version than they can prove. It is tagged stale.

**Cause.** The network that the client has loaded stands in for later versions, for as long as it took to load. Otherwise the client would do nothing but load.

**A fix to try.** Fetch only what has changed.

**Test.** `TestAStaleRouteIsOfTheNewestVersionInReach` in client.
