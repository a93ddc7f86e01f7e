# last-version-missing-after-crash

**Found by** review (a model), as a lead. A tester (a model) then saw a controller that was killed and restarted alone serve version 95 after 96.

**How it shows.** All seven lose power just after a commit, and four return. In the simulator they hold version 3 where 5 was saved, and answer from it, tagged
stale. Nothing is lost: the blocks and their locks were synced before the votes, and the version is back as soon as a fifth returns.

**Cause.** A version is saved when any one controller has five commit votes. That certificate reaches the disk with the next vote's sync, and other controllers
may not have made it yet at all. Four cannot make it again, and a lock alone proves nothing to a reader.

**Open. No fix was built.** For any returning controller to hold the certificate, all seven would have to sync it before the first receipt, and then one dead
controller would stop all writes. Two narrower fixes are possible:

- Each controller could sync the certificate before it shows the version. It would then never go back behind its own answers. That is a third sync on every
  commit's path, it ties reads and receipts to a slow disk, and the version is still missing if that controller is not among those that return.
- A further round, in which a quorum syncs the certificate before any receipt, would cover any three that return. It costs a round trip and a sync on every commit.

Both spend the promised latency of every report on answers that are already tagged stale, and neither removes the case. I measured neither.

**Test.** `TestFourThatReturnFromACrashOfAllHoldTheLastSavedVersion`, which also checks that the fifth brings the version back. My first form of it did not show
the bug: it restarted the four at once, and the simulator delivered the votes that were still on their way to the new processes.
