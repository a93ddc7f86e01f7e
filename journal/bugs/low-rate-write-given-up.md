# low-rate-write-given-up

**Found by** the testers who drew up the list of bugs (models), on real programs.

**How it showed.** With `rate=5`, a put of 256 services had to wait 51 s for its turn. It failed after 30 s, and was never saved.

**Cause.** The client gave up after 30 s with no receipt, though a debt can reach 256 operations at any rate. Homes drop a write after 10 s unless it is offered again.

**Fix.** While the grant can be read, a write is offered for 30 s more than 256 operations take at the grant's rate. A writer that hears nothing still gives up after 30 s.

**Test.** `TestAWriteWaitsAsLongAsItsGrantsRateMayAsk` in client.
