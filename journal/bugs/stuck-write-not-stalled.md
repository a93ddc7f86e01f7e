# stuck-write-not-stalled

**Found by** the tester of the core (a model), on a real cluster.

**How it showed.** A sync of a `.blocks` file hung. The controller stayed ready, and counted in the margin.

**Cause.** Only the log's writes were timed. Those of the kept blocks, checkpoints and spare segments were not.

**Fix.** The controller reaches its folder through one `vfs.Timed`, which times every write, sync, rename and deletion.

**Test.** `TestAStuckWriteOfTheKeptBlocksIsNoticed`.

**Cost.** Two short locks for each write or sync, and one in each turn of the loop; not measured. A deletion that takes 2 s now counts as a stuck write.
