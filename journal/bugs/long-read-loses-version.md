# long-read-loses-version

The project's own notes admitted it, and a model wrote this page.

**How it shows.** A read of many requests fails when its version goes, if its key already holds four versions, or it takes over ten minutes.

**Cause.** Each held version may keep a whole view alive, so holds are few and end.

**Fix** (another model). It is the number of holds that bounds memory, and not their age. So a read's hold lasts while the read renews it. Reads also get one place that `Hold` cannot take, so they never wait for an idle hold of their own key.
A read that loses its version after f+1 controllers had no room starts again, for up to ten minutes. Two liars cannot bring that about.

To make every read wait for its hold first would have cost short ones a round trip, and made them queue behind long ones. Only a read of all flows of over 64 switches does that, since its caller sees a part before the end, and it cannot start again.

**Cost.** One more view in a server's memory at worst. Reads that wait are in no order.

**Tests.** `TestALongReadOutlivesItsVersionThoughItsKeyHasNoRoomForAHold`, `TestLongReadsWaitForRoom` and `TestAReadMayTakeOverTenMinutes` in client.
