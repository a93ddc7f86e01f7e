# narrowed-grant-refuses-all-puts

**Found by** the model testers who drew up this round's list of bugs.

**How it showed.** An application removed 2,000 services, and its grant was narrowed. With no service left, it had every put refused.

**Cause.** The old tombstones counted against the new bound, and each write freed only two.

**Fix.** A put past the bound frees the oldest tombstone at its own first switch, and takes its place. See [writes within their grants](../writes-within-grants.md).

**Test.** `TestANarrowerGrantDoesNotCountNumbersThatAreFreeToGo`, and the case.
