# inspect-passes-cut-blocks

**Found by** a reviewer (a model), in what [inspect-passes-zeroed-blocks](inspect-passes-zeroed-blocks.md) left.

**How it showed.** `inspect` passed a file of kept blocks that was cut between two blocks, or zeroed from there on.

**Cause.** Nothing recorded how long a file had been, so that looked like the gap that a catch-up leaves.

**Fix.** `blocks.index` has each file's synced length, as of the last checkpoint or clean stop. A running controller also finds the damage by itself, and fetches the blocks from its peers.

**Test.** `TestCheckFindsTheOnlySegmentZeroedOrCutShort`. Its case "cut in one that a start mends" is now damage after a clean stop, and passes as before only with no index.

**Still passed.** A loss of blocks written since the last checkpoint, after a crash, which the next start mends. A file that is deleted whole, which the manual allows.
