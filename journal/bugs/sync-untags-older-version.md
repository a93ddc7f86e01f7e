# sync-untags-older-version

**Found by** a model, as a tester who wrote none of the code, on the real programs, at 17bc9f12. **Area:** clients.

**How it showed.** `Copy.Sync` returned, as fresh, a version older than one that its `Client` had given over 400 ms before.

**Cause.** It cleared the tag that the copy had set for that.

**Fix.** After its barrier it waits for the client's newest version, and fails if that takes two seconds.

**Test.** `TestSyncGivesNothingOlderThanARead` in client, and the case.

**Cost.** `Sync` can take two seconds more on a stalled connection.
