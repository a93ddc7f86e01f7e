# read-older-than-watch

**Found by** the tester of the clients (a model).

**How it showed.** With no fault, a program that asked for a route after each update of a watch got one older than the update about one time in four,
sometimes over the link that had just been cut.

**Cause.** Only reads raised the client's lowest allowed version. A poll is shared for 15 ms, so a read could use one from before the update.

**Fix.** client/floor.go has the one record of what the caller has seen. Reads, both kinds of watch, diffs, histories and every answer of a local copy raise it before
they return. The two watches now make their updates in the same code. A watch's response names its epoch for this: see
mirror-client-stuck-after-recovery.

**Test.** `TestAReadIsNoOlderThanTheWatchBeforeIt` in internal/mirror, and `TestAReadIsNoOlderThanWhatTheCopyHasGiven` in client.

**Cost.** A read just after an update may wait for its signers to reach that version. A copy's reads take a short lock. The other direction is not
covered: a copy asks nobody, so it may be behind a read of its client until `Sync`.

**Later.** The other direction is fixed in [copy-behind-read](copy-behind-read.md).
