# A small cluster's mirror was still growing after half an hour

**Found by** a tester (a model), who saw 481 MiB after 31 minutes of writes.

**The run.** Three simulated switches, an archiving mirror, and an application that keeps rewriting 200 services, ten to a write, at about 16 writes a second. A heap profile was taken each minute.

**Cause.** It was no leak. What grew was the two feeds of changes that wait for watchers, with and without flows. Each held decoded messages up to an estimated 128 MiB, and the estimate was low: the live heap reached 356 MB. The heap may grow by half between collections on top of that. The feed with flows filled in about four minutes, which looked like a plateau, and the other went on growing.

**Options.** An age limit would have kept a quiet mirror small, but not a busy one, and would have cut short watches that can resume today. So a feed now holds each version encoded, counts its true bytes, and has 48 MiB (12 in a client's copy). That is over a third of the old limit, which counted a change at three times its encoding at least. The cost is that each watcher decodes what it is sent, which was not measured.

| Minute | Resident before, MiB | After |
|---|---|---|
| 5 | 322 | 126 |
| 15 | 458 | 198 |
| 29 | 657 | 199 |
| 33 | | 218 |

There was one run of each. The live heap at minute 33 was 92 MB, of which the feeds took 82, so they were not yet at their joint limit of 96 MiB. The highest resident size was 240 MiB.

**Test.** `TestAFeedTakesNoMoreMemoryThanItsLimitAndHoldsMuchInIt`.
