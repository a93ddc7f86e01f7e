# many-routes-outlive-version

**Found by** the tester of the clients (a model).

**How it showed.** `Routes` for all pairs of 720 switches failed after three tries, as its version was no longer held.

**Cause.** Of the reads that take many requests, `Routes` and `Flows` took no hold.

**Fix.** All such reads call `keep` (client/hold.go), which holds the version while they last.

**Test.** `TestALongReadHoldsItsVersion` in client, for both calls.

**Cost.** Two more requests to each controller for a read of over 100 ms. If the table of holds is full, or the read takes over ten minutes, it still
fails when its version goes.
