# stinted-credit-slows-table

**Found by** a model that compared each test with its earlier forms; see [restored-tests](../restored-tests.md).

**How it showed.** Two lying homes that grant little credit add 2.79 s to a table of 30,000 flows. The test once allowed 600 ms.

**Cause.** A table waits in one controller's line for credit, and leaves it only after seconds.

**Open.**

**Test.** `TestTwoLiarsGainLittleByStintingCredit`.
