# Undoing an overbooking stops more services than it must, and the wrong ones

**Found by** a model, in tracing the 1,114 paths that a national drill with bandwidths broke.

**Class.** lost packets.

**Cause.** The services with the highest numbers were tried for a move, up to eight, and then stopped until the rest fitted. They need not have been the ones that overbooked the link, nor all have been too large.

**Fix.** Those that came last give way, each is tried for a move before it is stopped, and any that fits stays. [Bandwidth](../bandwidth.md#who-gives-way) has the counts, and why most stops remain.

**Tests.** `TestARepairThatIsUndoneStopsNoServiceThatWasThereBefore`, `TestARepairGoesBackThoughManyLaterServicesCannotMove` and `TestNoServiceIsStoppedThatFitsOnceALargerOneHasGone` in internal/controller/paths.
