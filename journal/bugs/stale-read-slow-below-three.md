# stale-read-slow-below-three

**Found by** a model, as a tester who wrote none of the code, on the real programs, at 17bc9f12. **Area:** clients.

**How it showed.** With five controllers silent, a new client's read with a deadline of 2.5 s always failed, and one with none took over 3 s.

**Cause.** A poll with two replies or fewer waited 3 s for the rest, since those two may be liars, whatever the caller's deadline.

**Fix.** The poll still goes on, but tells its callers what it has so far. A read takes that once the others have been silent for a second, or half of its time has gone. If it then fails, its next attempt waits for the whole poll.
To shorten the poll itself was rejected: two near liars could then fail the reads of a client whose honest controllers are slow to connect.

**Test.** `TestAFirstReadIsStaleInTimeThoughTheOthersAreSilent` and `TestTwoNearLiarsDoNotFailAReadOfFarControllers` in client, and the case.

**Cost.** If a quorum takes over a second, or over half of the caller's time, a first read is stale where it might have been fresh.
