# returned-quorum-loss-unpaged

**Found by** the model testers who drew up the list of bugs of 13b75d06.

**How it showed.** Five removed controllers returned behind a cut, and saved the removal of a stolen key. They then heard of the order and stopped. The key worked, and no alert fired.

**Cause.** The new members asked the old ones only until the first block, and an old one that asked for news gave only its epoch.

**Fix.** Each side calls the other, and a meeting carries the lost certificate either way. The loss also pages after later changes of the roster, where it used to count for nothing. See [meetings](../meetings.md).

**Test.** `TestARemovedControllerShowsTheFirstLostVersionInItsKeptBlocks` in internal/controller, `TestAVersionThatAnEarlierEpochsOrderLostHaltsNobodyAndAllTellOfIt` in internal/replica; `lab/cases/admitted/returned-quorum-loss-unpaged`.
