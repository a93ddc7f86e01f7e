# archive-silence-overstated

**Found by** a model tester, at 13b75d06.

**How it showed.** After a crash of all controllers, an archive that had just stopped was said to have been silent for a minute longer.

**Cause.** Claims were saved only at a checkpoint, or when an archive was new.

**Fix.** They are also saved every 10 s, which costs one small synced file.

**Test.** `TestACrashForgetsNoOldClaim`, and the case of this name.
