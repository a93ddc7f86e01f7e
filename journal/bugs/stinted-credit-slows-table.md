# stinted-credit-slows-table

**Found by** a model that compared each test with its earlier forms; see [restored-tests](../restored-tests.md).

**How it showed.** Two lying homes that grant little credit add 2.79 s to a table of 30,000 flows. The test once allowed 600 ms.

**Cause.** A table waits in one controller's line for credit, and leaves it only after seconds.

**Fix.** A controller with room grants at once, so a table first tries each home's line for 240 ms, and tells the one that it leaves. Only then does it wait for seconds.

**Cost.** When all lines are long, as in a whole network's first start, a table takes its lasting place 720 ms later, and sends six more small messages.

**Test.** `TestTwoLiarsGainLittleByStintingCredit`.
