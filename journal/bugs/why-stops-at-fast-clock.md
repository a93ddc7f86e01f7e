# Why misses all changes after a clock that was ahead

**Found by** a model tester of the operator's tools, at 13b75d06.

**How it showed.** The controllers' clocks are an hour ahead for a moment, and are put right. A cut then moves a route, and `history` dates it rightly. `why`, for a span from before that moment until after the cut, prints `changes: 0` and no `NOT SEARCHED`. In the control the clocks stay right. With one leader's clock 8 s ahead it did not show in three runs, in which block time stood still until the other clocks had caught up.
It showed in 2 of 2 runs, and 2 of 2 controls passed. The case is `admitted/why-stops-at-fast-clock`.

**Promise.** `why` lists each change of a route in its span (P155), or prints `NOT SEARCHED` (P152). The changelog says that block time can fall.

**Class.** wrong

**Cause.** `walk.show` in `internal/mirror/archive/walk.go` ends at the first version that is dated after the span, and calls the walk complete. Both functions `versionBefore` there also search by halves, as if time never fell.

**Test.** `lab/cases/admitted/why-stops-at-fast-clock`.
