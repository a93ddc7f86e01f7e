# barrier-passes-before-start-shows

**Found by** the tester of the rule that a version waits for the disks (a model), by reading `internal/replica/display.go`. It was never released.

**How it showed.** On real controllers, a recovery kept c4 to c7. Three started, and saved a drain in version 17. Then c7 started, with each `fdatasync` taking 480 ms longer.
`cairnctl link --linearizable --from c7` printed "version 8, fresh", which was the order's version and lacked the drain. `Head` with a barrier, and the plain call after it, gave version 8 too.
With syncs of 440 to 490 ms that happened in 6 of 9 runs. It did not with a quick disk, or with syncs of 600 or 800 ms.

After an ordinary restart the same barrier returns with no version at all. A client that asks all controllers takes the middle of five answers, so one such answer costs it one of its two tolerated liars.

A milder form lasts as long as the disk is slow. With syncs of 520 ms, 60 of 60 barriers returned the right version, tagged stale, though a linearizable read is never to be stale.
In the fourth release none was, with syncs of 600 ms.

**Cause.** `show` calls `confirm`, which moves `Status.Confirmed` to what holds for the backed versions. Only then does it look whether the start is over, and if not it keeps those versions back.
The start ends once the controller is fresh, but a confirmation that has waited for the disk for longer than the promise makes nobody fresh. The controller passes `Confirmed` on to the readers' ring all the same,
where it releases the barriers. That ring is then empty, or holds only a recovery's version, which does not wait for the start to end.

**Fix.** A confirmation releases barriers only while it makes the controller fresh, and a fresh controller shows its backed versions in the same turn. That one rule covers both forms.

**Cost.** A controller whose syncs take longer than the promise passes no barrier. A client needs five that do.

**Tests.** `TestAStartingControllerConfirmsNothingThatItDoesNotShow` and `TestNoBarrierPassesAtAControllerThatIsStale` in lab/sim.
