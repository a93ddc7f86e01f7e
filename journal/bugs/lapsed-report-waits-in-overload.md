# lapsed-report-waits-in-overload

**Found by** a model that compared each test with its earlier forms; see [restored-tests](../restored-tests.md).

**How it showed.** With a standing queue of 400 ms, a report that its lane let lapse is taken up by a standby after 1.99 s.

**Cause.** `shard.horizon` lets another lane take up to four times as long as the controller's own, so that copies do not feed an overload.

**Open.**

**Test.** `TestInAnOverloadCopiesAreNotSubmittedAndDoNotHideTheQueue`.
