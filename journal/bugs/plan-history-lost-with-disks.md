# plan-history-lost-with-disks

**Found by** the testers who drew up the list of bugs (models), on real programs.

**How it showed.** Each controller got a new disk in turn, and the archive was then put back from a copy. A saved change of the plan was gone from `history` for good.

**Cause.** A controller set apart only the changes that it saw commit. A new disk fetched the newest blocks from its peers, and never the `.changes` files.

**Fix.** Each second a keeper tells its peers a hash of the places of its changes. While a peer's hash differs, it also lists 1,024 places a second, and the peer fetches and checks those that it lacks.
Each peer is served by its own goroutine, so a liar holds up only itself. Changes in blocks that fill a gap are set apart too, and the `.changes` files are now scrubbed, so damage is mended in the same way.

Asking each peer once for all its changes would have been simpler. But that costs tens of thousands of requests at each start, and misses a change that a peer gets only later.

**Test.** `TestChangesOfThePlanOutliveEveryDisk` in internal/controller/keeper.

**Cost.** One small message a second to each peer. A start reads all the `.changes` files, which are at most 64 MiB.
