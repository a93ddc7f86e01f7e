# overbooking-forecast-wrong

**Open.**

**Found by** a model that reviewed the tests. The forecast's test allowed any 6 wrong trials of 128.

**How it shows.** `simulate`, previews and drains name another service than the one that is then stopped for want of room, or none.

**Cause.** `internal/cli/change` restates placement, and guesses links and rates from a status. It also knows nothing of a service's record of [its right](../a-right-to-room.md), so it ranks a renumbered service by its new number.

**What was tried.** Only the order of ranks and the bound on a pair's searches are shared so far. Four trials were wrong before the controllers changed, and two are now. The seeds' clusters differ, so that is no gain to claim.

**Test.** `TestSimulationsAndPreviewsNameTheServicesThatTheControllersStopForWantOfRoom` is expected to fail for the seeds 41 and 125, and for no other.
