# kept-blocks-fed-early

**Found by** review (a model), as a lead, and shown on real processes by the last tester of the core (a model).

**How it showed.** An archiving mirror is stopped, and the controllers restart, so the blocks that it lacks are only on their disks. Two controllers are down, and the writes of three take 50 ms.
The mirror starts, and all controllers are killed at its first fresh answer. In 8 of 10 rounds the three slow ones returned with an older version: 65 against 67, for example.
[docs/guarantees.md](../../docs/guarantees.md#after-a-crash) says that any three which return show a fresh answer's version. Nothing was lost, since the version came back with the other controllers.

**Cause.** The fix for [copy-ahead-of-disks](copy-ahead-of-disks.md) held back the feed's memory, and not the kept blocks behind it. Those are queued at each commit, and a run from them went on to the newest.

**Fix.** A run from the kept blocks ends at the feed's head. The changes of the plan need no such end, as a follower asks for them only up to a version that it already has.

**Checked.** With the fix it showed in none of 20 rounds. Without the fix and without the restart it showed in 1 of 10. Every round ends with a restart, so the mirror may have been behind one there too.
It may also be the manual's exception for a controller that is about to be stale. Neither was proved.

**Cost.** One more turn at the feed's lock for each run from disk. Reports, reads and the stream of blocks are untouched.

**Tests.** `TestKeptBlocksFeedNoVersionThatReadersAreNotShown` in internal/controller, which failed without the fix ("it shows version 3, and feeds up to 8"), and `TestARunEndsAtTheLastCertificateThatItMayReach` in internal/storage/blocklog.

**Tried again** by a later tester (a model), on real programs. An archiving mirror was away while the controllers were stopped, killed, left at three, or had a member replaced, and through eight recoveries. It caught up every time with no leap,
within 2 s where that was timed, and also while all seven were killed three times. A local copy was not tried. Controllers do not catch up from the kept blocks.
