# checker-misses-searches-and-ports

**Found by** reading the checker, and then by the test for that, before any release had it.

**How it showed.** The checker reported a wrong root if a put took over 32 seeks, or if one of the operators' services had a port.

**Cause.** Its model left out the count of long searches, which is under the root, and kept only the older fields of the operators' services.

**Fix.** It counts the seeks over a sorted list, and keeps all fields. It has the bound on tombstones too, which no test reaches.

**Test.** `TestCheckerAndViewAgreeOnLongSearches` in lab/check.
