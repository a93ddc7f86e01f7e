# lying-carrier-tried-too-often

**Found by** a model that compared each test with its earlier forms; see [restored-tests](../restored-tests.md).

**How it showed.** With faults from 2 s after the start, a lying carrier makes 3 changes slow in 8 s. The test allows 2.

**Cause.** Not traced. The test's longer warm-up was meant to let switches forget that they had left a home while the cluster started.

**Open.**

**Test.** `TestALyingCarrierCostsAWaitOnlyNowAndThen`.
