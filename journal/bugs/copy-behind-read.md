# copy-behind-read

**Found by** a reviewer (a model), on the real programs with no fault.

**How it showed.** A client read that a link was down, and its own copy then said "up, fresh" at an older version. About 4% of the copy's answers were behind the read before them.

**Cause.** The copy raised the client's floor, and never looked at it. Nor did a watch, or a read that named a controller or a version.

**Fix.** A fresh copy waits up to 500 ms for the floor. Whatever is still older than the floor is tagged stale, by all of those ways. The reproduction then had no older answer in 5,886.

**Tests.** `TestACopyNeverCallsFreshWhatIsOlderThanARead` and `TestWhateverIsOlderThanAReadIsStale`.

**Cost.** A read of a copy may now wait. A watch cannot skip, so a program that also reads through the same client sees some updates tagged stale. Those are marked `Overtaken`: see [reads-turn-watch-stale](reads-turn-watch-stale.md).
