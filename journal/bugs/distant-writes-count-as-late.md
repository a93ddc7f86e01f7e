# Between distant sites every write counted as late

**Found by** a model, in the first national drill with 5,000 writes a second, on separate machines.

**How it showed.** Only 2,635 writes a second were saved, and they waited 29 s at p99, though the reports kept their promise.

**Class.** a missed target.

**Cause.** One constant of 200 ms said when a client sends a write to two more controllers, and when it narrows its window. At the national round trips a write takes about that long in any storm.
So each of 16 applications fell to 32 writes in flight, and many were carried three times.

**Fix.** The window narrows only for writes that take 500 ms. A carrier gets half as much again as it usually takes, from 200 to 350 ms, and a new carrier starts at 200.
So a slow liar can stretch its own writes to 350 ms, and no further.

**Test.** `TestADistantClusterTakesAWritersFullRateFromOneCarrier`: with receipts of 250 ms, the slowest of 1,500 writes took 7.5 s before, and now under 500 ms.
