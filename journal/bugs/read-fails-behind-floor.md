# read-fails-behind-floor

**Found by** the testers who drew up the list of bugs (models), on real programs.

**How it showed.** A `Client` had read a version that the only two controllers left lacked. Its reads failed, while a new client got a stale answer.

**Cause.** `choose` raised the version to the client's floor even when the poll was stale, and nothing lower was tried.

**Fix.** Under a stale poll the floor is tried only if somebody in reach claims it or is about to have it, and only in the first attempt, so a liar's claim cannot fail the read. The answer is then the newest that anyone proves, tagged stale.

**Test.** `TestGoesBackToAnOlderVersionOnlyTaggedStale` and `TestALiarThatClaimsTheFloorCannotFailAStaleRead` in client. The first replaces a test that demanded the failure.
