# laying-lags-writes

**Found by** `cairn-lab drill --writes`, in the reference storm.

**How it shows.** At 5,000 writes a second on 32 cores, a new service carried traffic after 16 s at p99 in the best run. The target is 1 s.
One application at the default rate, on 14 cores, waited 8 s, and took the reports' p99 from 109 to 177 ms.

**Cause.** Laying needs more cores than there are. It is held back only once reports are already slower than usual.

**Test.** `TestNewServicesCarryWithinASecondWhileCommitsAreSlow` in internal/controller/forwarding. The delay to reports shows only in a drill.

**Open.** [Writes under load](../writes-under-load.md) has the roofline, and what might close the gap.

**With source routes.** The trickle is gone: every round that is decided lays up to 1,024. The test is now in internal/controller/paths, and passes. The drill with 5,000 writes a second has not been played for this entry.
