# reader-deaf-to-healed-site

The project's own notes admitted it, and a model wrote this page.

**How it shows.** After a cut of 1 s from three controllers, a reader's answers stay stale for about 2 s.

**Cause.** It waits for the old connections, until their pings time out.

**Fix.** When a poll ends stale, the client dials each silent controller beside its connection, one try at a time, and moves to the new one if that answers first. A poll that is fresh dials nobody, so a busy controller meets no wave of handshakes.

**Left.** A first poll waits 1 s for the silent, so a shorter cut can still cost that second.

**Test.** `TestAReaderIsFreshWithinAPromiseOfACutsEnd` in client. Its old connections never recover, which is TCP's worst case.
