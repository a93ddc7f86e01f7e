# quiet-stream-reset

**Found by** a reviewer of the code (a model), who then showed it on the real programs.

**How it showed.** Over HTTP/2, a mirror reset a route's history after 30 s in which it had nothing to send.

**Cause.** Each write set a deadline, and none cleared it. In HTTP/2 that resets the stream whether or not a write is waiting.

**Fix.** No deadline is set while the call runs. A watchdog counts the seconds for which one write has lasted, and ends the stream at 30.

**Test.** `TestOnlyACallerThatDoesNotReadIsDropped`.

**Cost.** One goroutine for each call of `MirrorService`.

**What failed.** Setting the deadline before each write and clearing it afterwards. The script that found the bug pauses the mirror as soon as the first bytes arrive, and still got a reset: on a busy machine
that can fall between the write and the clearing. A count of ticks does not charge the mirror's own pause to the caller.
