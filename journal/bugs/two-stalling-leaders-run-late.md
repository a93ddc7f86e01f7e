# two-stalling-leaders-run-late

**Found by** a model that compared each test with its earlier forms; see [restored-tests](../restored-tests.md).

**How it showed.** With seeds 2 and 3, two leaders in a row that only ping give a p99 of 471 and 465 ms at the national round trips. The test's limit is 450, and the promise 500.

**Cause.** Not traced; [two-stalling-leaders](../two-stalling-leaders.md) has the arithmetic.

**Open.**

**Test.** `TestTwoLeadersInARowStallAtThePeak`.
