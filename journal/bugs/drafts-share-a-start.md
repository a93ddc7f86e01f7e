# drafts-share-a-start

**Found by** a tester of recoveries (a model), before the release.

**How it showed.** On real programs, a desk that had crossed from a rival history drafted an order that started at exactly 10^12 above the last anchor. Any other draft from that desk, at any time, would have got the same number. So would all drafts after an order from a clock that was ahead. Two such orders that both ran would use every number twice, and a survivor that was sealed for one refused the next as not later.

**Cause.** The start was the higher of two terms: the time plus a gap for each recovery in the lineage, and a gap above the last anchor. A crossed lineage counts fewer recoveries, so the second term won, and it holds no time.

**Fix.** Whole gaps are added to the time until it is high enough. The time always shows in the result, and nothing is counted.

**Test.** `TestNoVersionsNumberIsUsedTwice`.
