# archive-leaps-while-holders-down

**Found by** a reviewer (a model), on the real programs at their default settings.

**How it showed.** While a mirror was stopped, five controllers got new disks in turn. The two that still held its blocks were down as it started. After a minute it leapt, and `history` lacked 1,400 versions for good.

**Cause.** An archive could only be appended to, and a controller that caught up by pieces never got the blocks before that.

**Fix.** Both fill their gaps, from whoever has the blocks and whenever: [filling-gaps.md](../filling-gaps.md). Damaged files are gaps too.

**Tests.** `TestAnArchiveFillsItsGapWhenAControllerThatHasTheBlocksReturns`, `TestDamagedFilesOfAnArchiveAreFetchedAgain`, `TestAnArchiveFillsItsGapFromAnother` and `TestAControllerFillsItsGapsFromWhoeverHasEachPart`.

**Cost.** A controller with a new disk fetches 512 MiB, at 4 MiB a second. Each reads its kept blocks once after a start, at 16 MiB a second. A mirror's scrub takes a fiftieth of a core.
