# history-overlaps-when-time-goes-back

**Fixed. Found by** a tester (a model), with the record check's new rule on histories, in seed 45009.

**How it showed.** A lying leader dated its blocks 10 s ahead, which is allowed, and the next leader went back. `service history` then gave a change an earlier time than the one before it.
The lengths of one service's states added up to 149.3 s, in a span of 139.6 s. So "down for" could be too long by that much. States and paths were right at every version.

**Cause.** The history took block time to rise, which it does only [within a term](../block-time.md). A negative length was cut to 0, and the next change then covered those seconds again.

**Fix.** No change is dated before the one that it follows. The times remain the leaders' word, so one can still be up to 10 s late, and a state that began and ended meanwhile has the length 0.

**Test.** `TestAServicesHistoryAddsUpToItsSpanWhenBlockTimeGoesBack` in internal/mirror, which fails without the fix. The record check's seed was not run again.
