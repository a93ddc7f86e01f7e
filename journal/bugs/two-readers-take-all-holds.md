# two-readers-take-all-holds

It is what was left of [hold-silently-lost](hold-silently-lost.md).

**How it shows.** Two readers' keys hold four versions each. A third reader's `Hold` is then refused, and a long listing of its own can fail when its version goes.

**Cause.** A held version may keep a whole copy of the view alive, so a controller holds eight. One key may have four, and no hold makes way for another.

**Fix.** A key that holds nothing always gets one hold. So memory can grow with the number of readers' keys, which the operators enrol. A mirror that takes anonymous readers keeps the plain limit.

**Not chosen.** Letting a key with none share the newest held version, which may be ten minutes old. Granting a hold only while a key has fewer than are free: four keys could still take all.

**Test.** `TestNoHoldMakesWayForAnother` in internal/query/api.
