# lapsed-report-waits-in-overload

**Found by** a model that compared each test with its earlier forms; see [restored-tests](../restored-tests.md).

**How it showed.** With a standing queue of 400 ms, a report that its lane let lapse is taken up by a standby after 1.99 s.

**Cause.** `shard.horizon` lets another lane take up to four times as long as the controller's own, so that copies do not feed an overload.

**At first** a budget was tried: each 16 of its own saved reports bought a controller one copy, of a report that had waited an eighth longer than its own. This test then passed, but
`TestLateReportsDoNotFeedAnOverload` failed in four runs of eight, and two of them did not recover. It was dropped.

**Test.** `TestInAnOverloadCopiesAreNotSubmittedAndDoNotHideTheQueue`.

**Fixed** by that budget, at one copy for 32 reports. It had failed because the measure of the queue was wrong: see [quiet-crowds](../quiet-crowds.md). The test is now an ordinary one. A lane that lets more than 3% lapse in an overload still holds the rest for four times the queue.
