# watch-misses-resynchronized

**Found by** a model tester, whose checker compared a watcher's copy with fresh reads across a recovery.

**How it showed.** A watcher kept every switch marked `restored` after the switches had been surveyed.

**Cause.** Which switches to look at was decided by one list of a stream's states, and a switch was described by another. `restored` had been added only to the second.

**Fix.** Both now take them from `conditionOf`. I (a model) found it again while looking for relatives of [duct-change-unseen](duct-change-unseen.md).

**Test.** `TestTheSurveyAfterARecoveryIsADifference`, and `lab/cases/load/watch-misses-resynchronized`.
