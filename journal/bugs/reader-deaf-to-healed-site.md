# reader-deaf-to-healed-site

It is open. The project's own notes admitted it, and a model wrote this page.

**How it shows.** After a cut of 1 s from three controllers, a reader's answers stay stale for about 2 s.

**Cause.** It waits for the old connections, until their pings time out.

**A fix to try.** Dial beside a silent connection, as controllers do.

**Test.** `TestAReaderIsFreshWithinAPromiseOfACutsEnd` in client. Its old connections never recover, which is TCP's worst case.
