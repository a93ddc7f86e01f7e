# stale-from-laggard

**Found by** the tester of the clients (a model).

**How it showed.** With no liar, three controllers in reach and one of them long cut off, a stale listing was of the laggard's version, and lacked a
saved policy.

**Cause.** That of [stale-not-the-best](stale-not-the-best.md): the third highest of three versions is the lowest.

**Fix.** The same. Routes follow too: with only two holders of the best version nobody can sign them, so the client [computes
them](known-route-error-below-three.md). Otherwise a route would be older than the fact read before it.

**Test.** `TestAStaleAnswerIsTheBestInReachWithItsOwnAge/two_laggards` in client.

**Cost.** A client that has read a version from its only holder, and then loses that controller, fails until another has the version. It never goes
back. That was a bug too: see [read-fails-behind-floor](read-fails-behind-floor.md).
