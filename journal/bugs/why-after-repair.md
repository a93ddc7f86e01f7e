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
