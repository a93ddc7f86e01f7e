# Why misses all changes after a clock that was ahead

**Found by** a model tester of the operator's tools, at 13b75d06.

**How it showed.** The controllers' clocks are an hour ahead for a moment, and are put right. A cut then moves a route, and `history` dates it rightly. `why`, for a span from before that moment until after the cut, prints `changes: 0` and no `NOT SEARCHED`. In the control the clocks stay right. With one leader's clock 8 s ahead it did not show in three runs, in which block time stood still until the other clocks had caught up.
It showed in 2 of 2 runs, and 2 of 2 controls passed. The case is `admitted/why-stops-at-fast-clock`.

**Promise.** `why` lists each change of a route in its span (P155), or prints `NOT SEARCHED` (P152). The changelog says that block time can fall.

**Class.** wrong

**Cause.** `walk.show` in `internal/mirror/archive/walk.go` ends at the first version that is dated after the span, and calls the walk complete. Both functions `versionBefore` there also search by halves, as if time never fell.

**Fix.** The archive reads the date of each frame's first block, and walks every stretch of frames that meets the span or has a fall. Versions that are dated past the span are passed over, and shown as not searched.
A test with random jumps of the clock failed the first three builds. They ignored a frame that began before the span and fell, a fall in the middle of a file, and a fall in the newest frame.
It also showed what is left. Clocks that are wrong, right and wrong again within one frame, which is about a second, hide the right versions of that frame. The test now leaves that out.

**Cost.** The first `why` after a start makes one small read for each frame of the archive.

**Test.** `TestAWalkVisitsEveryVersionOfItsSpanHoweverTheClocksJumped` in internal/mirror/archive, and the case `lab/cases/admitted/why-stops-at-fast-clock`.
