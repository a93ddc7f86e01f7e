# long-read-loses-version

It is open. The project's own notes admitted it, and a model wrote this page.

**How it shows.** A read of many requests fails when its version goes, if its key already holds four versions, or it takes over ten minutes.

**Cause.** Each held version may keep a whole view alive, so holds are few and end.

**A fix to try.** Keep a version while its read makes progress, and let a read wait for room.

**Test.** `TestALongReadOutlivesItsVersionThoughItsKeyHasNoRoomForAHold` in client.
