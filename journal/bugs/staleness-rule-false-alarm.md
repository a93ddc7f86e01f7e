# staleness-rule-false-alarm

A bug in the lab, not in the controllers. It came with the fix of [last-version-missing-after-crash](last-version-missing-after-crash.md), and was in no release.

**Found by** the engineer who searched for flaky tests, and at the same time by the tester of the core (both models).

**How it showed.** Drills failed the checker's `staleness` rule on a machine that stalled: "the route at version 53 is stale, but the 3 honest controllers in reach had all held version 55". Syncs that were
delayed by 1.2 s now and then were enough, in 1 of 8 drills. The tester froze the disk for 1.2 s of every 1.9 s, and saw it in 5 of 7.

**Cause.** The rule went by when a controller held a version as final. A controller now shows a version only once that is on its disk, which can take any time.

**Fix.** The lab records what each controller shows, one flush later, when readers surely have it. The rule goes by that. Records of earlier releases lack it, so the rule passes over their controllers.
It no longer notices a controller that holds a version back from its readers. That is left to the simulator's `TestAVersionThatOneControllerHoldsIsShownStaleAndNotReceipted`.

**Tests.** `TestAStaleAnswerMayLagAVersionThatWaitsForTheDisks` and `TestAVersionIsRecordedAsShownOnceReadersSurelyHaveIt`. The doctored record "a stale answer behind all in reach" still gives its violation.

**Cost.** One small record for each version that a drill's controller shows.

**A wrong guess.** I took this for the rule's only false alarm. It also fails when controllers are starved of CPU for seconds, which the checker's page lists as a limit ([flaky-tests.md](../flaky-tests.md#before-the-fifth-release)).
