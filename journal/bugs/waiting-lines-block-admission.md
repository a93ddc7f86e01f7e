# waiting-lines-block-admission

**Found by** a model, as a tester who wrote none of the code, on real programs: `lab/cases/placement/waiting-lines-block-admission`.

**How it showed.** 1,100 waiting lines, each of which needed a link twice, kept a service of 10M off an empty link.

**Cause.** Each was woken since the link had room for it once, and they spent the round's searches before it.

**Fix.** New services, woken ones and retries each have their own searches, and go through one pass by rank. A woken one with no search left still tries its cheapest route. The group that is retried changes with each pass.

**Tests.** `TestServicesThatCannotBePlacedHoldUpNoOther` and `TestAThousandWaitingServicesFindRoomOnAnotherPathInSeconds`.

**Cost.** Such lines are still woken in vain, within a bound.
