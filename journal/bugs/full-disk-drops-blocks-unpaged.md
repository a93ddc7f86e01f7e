# full-disk-drops-blocks-unpaged

**Found by** a model, as a tester who wrote none of the code, on the real programs. **Area:** saved.

**How it showed.** An archive was away, and another program filled each controller's disk for half a second. The archive later had a gap for good, and no alert fired.

**Promise.** A mirror that was away fetches all that it missed, or else `CairnArchiveBlocksDropped` pages. **Class:** loss.

**Cause.** A flush emptied the queue before it wrote, and passed over a write that found no room. Only deleted files were counted.

**Fix** (another model). A block leaves the queue only once it is synced, so it is written when there is room again. That goes for the kept changes of the plan too. Blocks that find the queue full are counted as dropped if an archive lacks them.

**Cost.** A disk that stays full holds up to 128 MiB of blocks in memory, as a slow one did before.

**Left.** If a checkpoint is saved while blocks still wait for room, and the controller then ends, it loses them uncounted. It fetches them from any peer that has them.

**Tests.** `lab/cases/saved/full-disk-drops-blocks-unpaged`; `TestBlocksWithNoRoomWaitForIt`, `TestBlocksThatCannotWaitForRoomAreCounted`. The first replaces a test that demanded the gap.
