# last-version-missing-after-crash

**Found by** review (a model), as a lead. A tester (a model) then saw a controller that was killed and restarted alone serve version 95 after 96.

**How it showed.** All seven lose power just after a commit, and four return. In the simulator they held version 3 where 5 was saved, and answered from it, tagged
stale. Nothing was lost: the blocks and their locks were synced before the votes, and the version was back as soon as a fifth returned.

**Cause.** A version was shown and receipted when any one controller had five commit votes. That certificate reached the disk with the next vote's sync, and other
controllers might not have made it yet at all. Four cannot make it again, and a lock alone proves nothing to a reader.

**Fix.** Each controller syncs a new head, and tells the others in a small unsigned message, which it repeats at each heartbeat. A version is *backed* once
its own disk and a quorum's have it. Readers see it then, and the gateway has a ring of its own that holds nothing else. Five and three make more than seven, so any
three that return hold it. Agreement itself is untouched: `internal/replica/display.go` only decides when to let go of what is final.

**Designs that I dropped before they ran.**

- *One rule for readers and switches.* The fifth word may never come. A controller that holds 96 and missed the others' word would then show 95 for good, although
  another has given a receipt for 96. That is this bug again. So a controller that is stale, or a heartbeat from it, shows all that its own disk has. Only receipts wait without limit.
- *A queue for readers and one for switches.* Each is bounded by leaving versions out. They could leave out different ones, and freshness would then rest on a version that readers lack.
- *Riding on the next vote.* An idle cluster votes every 50 ms, which each receipt would have waited for. Under load the word shares a packet with votes anyway.

**What failed when it ran.**

- At first a controller took writes only while its *backed* version was fresh. With every disk overloaded it then refused nearly all as stale, and
  `TestOverloadOfVerySlowDisksKeepsTheRate` fell from 897 a second to 728. Writes now go by the head, as before, until a version has waited for twice the promise.
- A change of plan that lengthened the promise made the version before it fresh for the new, longer time. The simulator's oracle saw that. Each waiting version now carries its own confirmation.

**Cost.** A third sync and a hop for every receipt: 6 ms in the transcript `normal.txt`, where a hop is 5 ms and a sync 1. The bound on the worst delay grows by half a round trip.
A receipt waits for the fifth fastest controller to apply the block, where it waited for its home alone. A controller whose disk hangs used to serve fresh reads, and now turns stale.
A switch is not greeted by a restarted controller until a quorum is up.

**What cannot be had.** One or two controllers alone may lack a version, or two dead ones would stop all writes. A liar can claim a disk that it has not, and can hand out a
certificate early. With that and four controllers away, there are more than two faults.

**Tests.** `TestAnyThreeThatReturnFromACrashOfAllShowTheLastSavedVersion`, `TestAControllerThatReturnsAloneShowsWhatItHadShown`,
`TestAVersionThatOneControllerHoldsIsShownStaleAndOutlivesIt` and `TestABacklogBehindSlowDisks`. In every schedule the oracle now fails a controller that goes back behind
what it has shown, and judges freshness by what is shown. The first form of the test did not show the bug: it restarted four at once, and the simulator delivered the votes that were still
on their way to the new processes.

**Tests that changed.** `TestLiarsThatBridgeASplitKeepNobodyFreshWithoutCommitting` counted 500 ms from when the liars stop voting, and passed only if no vote was then on its way.
It now counts from the last block that such votes complete, and looks every millisecond. `TestAControllerWhoseDiskHangsIsNotCountedWell` now also demands the word *stale*.
With the new timing, seeds 1211 and 1442 missed the promise after a moving fault. A restarted home had refused a report as stale, and the simulator's switch tried only every 200 ms, so it
came back about 195 ms after the home could have taken it. The real gateway tells a refused switch at once. The simulator's driver now does so too, and the limit of 500 ms is unchanged.
