# After a recovery, why gives a false route for the time that was given up

**Found by** a model tester of the operator's tools, at 13b75d06.

**How it showed.** A backup is taken, and a cut later moves a route and back. `why` lists both changes. The cluster is then recovered from the backup, while the archive runs. The same `why` now lists neither, and prints no `NOT SEARCHED`. It says that at the moment of the backup all switches turned absent, and that the route took an unvouched link from then on. No reader got that answer at that time. With a nightly backup this covers up to a day. In the control the archive is evidence too.
It showed in 3 of 3 runs, and 3 of 3 controls passed. The case is `admitted/why-invents-lost-span`.

**Promise.** `why` lists each change of a route (P155), and prints `NOT SEARCHED` for what is missing (P152).

**Class.** wrong

**Cause.** A recovery's version carries the time of the version that it keeps. `walk.arrive` in `internal/mirror/archive/walk.go` shows it as following that one, and `walk.show` silently skips the versions that were given up. So the recovery's state stands for all the time until the new epoch's first block, and the walk counts as complete.

**Fix.** After an order that accepts a loss, the time from the recovery's version to the next one is a gap, and `why` prints `NOT SEARCHED` for it.

**Test.** `TestARoutesHistoryExplainsWhatARecoveryKept` in internal/mirror, which now demands that gap, and the case `lab/cases/admitted/why-invents-lost-span`.
