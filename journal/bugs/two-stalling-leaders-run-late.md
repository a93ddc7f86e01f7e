# two-stalling-leaders-run-late

**Found by** a model that compared each test with its earlier forms; see [restored-tests](../restored-tests.md).

**How it showed.** With seeds 2 and 3, two leaders in a row that only ping give a p99 of 471 and 465 ms at the national round trips. The test's limit is 450, and the promise 500.

**Cause.** The second liar withheld its acks, which gave the first its whole deadline, and still got its own turn. And each deadline began only when a batch fell due, a round trip after it was sent.

**Fix.** A member that has not acked the batch that the leader is late with is passed over, and a voter times its own batches from their sending. The three seeds now give 289 to 320 ms; see [two-stalling-leaders](../two-stalling-leaders.md#the-second-attempt).

**Test.** `TestTwoLeadersInARowStallAtThePeak`.
