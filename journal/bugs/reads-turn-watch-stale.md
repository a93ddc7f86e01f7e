# reads-turn-watch-stale

**Found by** a tester (a model), on the real programs at 400 updates a second, with no fault.

**How it showed.** A program that looked into its copy once for each update of its watch had 35 of 109 updates tagged stale, against 2 of 109 without the look. Nothing told those from a lost quorum.
A `Diff` or a `History` was tagged stale if another goroutine read a newer version while it ran.

**Cause.** The fix for [copy-behind-read](copy-behind-read.md) compared every relayed tag with the floor as it was when the answer came.

**Fix.** `Diff` and `History` go by the floor at their start, as every read does. A watch's update stays stale, and is marked `Overtaken` if that is the only reason.
A watcher whose last update was overtaken is now also told when its mirror falls silent: it had been taken to know.

| Option for a watch | Verdict |
|---|---|
| Leave such updates fresh | A program that has read "down" would be told "up, fresh". |
| Merge them into the next that reaches the floor | An update's differences would no longer be those of its version, so a program that logs them would be wrong. |
| Stale, with the reason | Built. A program that ignores the mark errs on the safe side. |

**Tests.** `TestOnlyWhatWasGivenBeforeASearchMakesItStale` and `TestAnOvertakenWatchStillSaysWhenItsMirrorIsGone`.
