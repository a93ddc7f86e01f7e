# two-readers-take-all-holds

**Open.** It is what was left of [hold-silently-lost](hold-silently-lost.md).

**How it shows.** Two readers' keys hold four versions each. A third reader's `Hold` is then refused, and a long listing of its own can fail when its version goes.

**Cause.** A held version may keep a whole copy of the view alive, so a controller holds eight. One key may have four, and no hold makes way for another.

**What would fix it.** Reserve a hold for each key, or let a key with none share the newest held version. The first makes memory grow with the number of readers.

**Test.** `TestTwoReadersLeaveAHoldForAThird` in internal/query/api.
