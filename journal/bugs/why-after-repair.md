# why-after-repair

**Found by** a model tester of the late fixes, by reading them.

**How it showed.** Two bytes in the body of an old log's frame were overwritten, and the mirror repaired the archive. For a quiet second later in that log, `why` had said "changes: 0".
It now began at the damage, with a route that was not in use in that second, listed a cut from three seconds before it, and said "changes: 1".
It showed in 2 of 2 runs. The control, with no damage, passed. So does 13b75d06, with the damage.

**Promise.** `why` gives the route at the start of a span, and the changes within it. **Class:** wrong. Each line has its true time. It is a regression.

**Cause.** `legs` (`internal/mirror/archive/dates.go`) takes the damaged log's frames past the damage, and drops the patch's frames, whose versions are no higher. So the leg's files end before the patch, and `headAt` stops at the damage.
`walk.show` has no lower bound, so it visits every version from there.

**Fix.** A later log's frames take the place of the earlier frames whose versions they repeat, so the leg starts in the patch. Frames beyond the later log's end stay, since a run that filled a gap may outlast the next log.

**Test.** `TestAWalkStartsAtItsSpanThoughTheLogWasRepairedBeforeIt` in internal/mirror/archive, and `lab/cases/admitted/why-after-repair`.

**The case failed now and then,** in 1 of 24 runs on a very busy machine. No patch had been written in its 14 s, and `why` said "NOT SEARCHED", as it should of a gap. With no wait at all it said the same in 2 of 2 runs, and was right 5 s later.
The likely cause is the scrub, which rests for 50 times as long as each read took, stalls included. The failed run's log was not kept. The case now also waits for the repair, and compares as before. It passed 10 of 10 times, none of which needed the wait. Its second reader was the lead, a model.
