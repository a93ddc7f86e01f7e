# equal-writes-both-win

**Found by** a tester (a model), in the [trial of writes](../writes-trial.md), before any release had it.

**How it showed.** Three processes with one key counted up in two services, each step conditional on the revision that it had read. They were given 3,279 receipts that said "applied", and the counters came to 2,355.

**Cause.** Ed25519 is deterministic. Two holders that signed the same operations with the same number made the same entry, and a receipt names a write by its entry's hash. The lab has one writer for each key, so no drill could show it.

**Fix.** A write has a random nonce. The same trial then gave 1,455 receipts, and counters of 1,455. The controllers do not demand one, since a lone writer has no need of it.

**Test.** `TestOfTwoHoldersWithOneConditionalWriteOnlyOneWins` in client.
