# slow-watcher-told-fresh

**Found by** the tester of the clients (a model).

**How it showed.** A watcher that spent 200 ms on each update was handed versions 15 s old as fresh.

**Cause.** The mirror set the tag when it wrote, and the message then waited in the sockets' buffers.

**Fix.** Each response says until when it is fresh, counted from the arrival of the call. The client counts the same span from when it sent the call,
which is earlier, and judges the tag as it hands the update over. No clocks are compared. It replaces the stream every minute, so that their rates
cannot matter, and after a second if updates come late, in case the stream was only slow to start.

**Test.** `TestASlowWatcherIsToldThatItsUpdatesAreStale` in internal/mirror.

**Cost.** One new connection a minute for each watcher, and up to one a second for a slow one. A client of this release takes every update of an older
mirror for stale, so mirrors are upgraded first.

**What did not work.** Rejected on paper: the block's time, which needs agreeing clocks; and reading ahead to stamp each arrival, which needs a queue
with no bound and misses a paused reader.
