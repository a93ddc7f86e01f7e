# large-shortage-depends-on-timing

**Open.**

**Found by** a model, once the forecast ran the controllers' own code.

**How it shows.** Where dozens of services move at once over full links, a few others stop than were named.

**Cause.** The controllers' own answer is not one. Whether a link is relieved before or after a move of two commits lands, and when a path's review falls, follow block time.

**What was tried.** See [foretelling-overbooking.md](../foretelling-overbooking.md). Three changes took it from 19 trials in 512 to 4. An end that no timing can change would need a placement that starts afresh, and moves services that nothing has hit.

**Test.** `TestALargeShortageStopsThoseThatWereNamedAtAnyPace` is expected to fail.
