# one-switch-holds-the-reader

It came with [polled sockets](../polled-sockets.md), was found by reading, and was never released.

**How it would show.** A stolen key saves up its share of work, and spends it on pages of its own record: up to 256 ms at once, by the tariff, at every controller. Meanwhile no report of any switch is read.
With queries for the next version, the receipts wait too. It was not timed on real processes.

**Cause.** Whoever reads a message answers it. That had held up one socket of many, or one shard. Then one goroutine came to poll all the sockets, and one to advance all the shards.

**Fix.** Once a switch has caused about 5 ms of work at once, its records are proved by a goroutine that nothing else waits for. If 4,096 replies wait there, which takes more than one key, the reader proves them as before.
Its reports are still parsed, and its certificates and relayed polls checked, by the reader.

**Test.** `TestASwitchThatAsksForManyPagesHoldsUpNoOtherMessage` in internal/controller/gateway.
