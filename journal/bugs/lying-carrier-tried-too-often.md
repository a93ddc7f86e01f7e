# lying-carrier-tried-too-often

**Found by** a model that compared each test with its earlier forms; see [restored-tests](../restored-tests.md).

**How it showed.** With faults from 2 s after the start, a lying carrier makes 3 changes slow in 8 s. The test allows 2.

**Cause.** The switch had left that home for a moment while the cluster started, and kept the time of its return from then. So it went back to the liar after 1 s, and not after 3.

**Fix.** A boot that ends with the nearest home as the carrier clears that home's record.

**Test.** `TestALyingCarrierCostsAWaitOnlyNowAndThen`.
