# archive-silence-by-mirrors-clock

**Found by** a tester (a model), on the real programs, at 5be4ffd7. **Class:** wrong.

**How it showed.** A healthy archive whose clock was 20 minutes slow was said to be silent for 1,201 s. With a clock an hour ahead, a dead one's alert came an hour late.

**Cause.** The controller subtracted the date in the archive's claim from its own clock.

**Fix** (a model). It notes when each new claim came, by its own clock, and stores that beside the claim. Two relatives went with it. `--retire` left a claim that was dated ahead, and reported success: it now asks for the claims and outdates them. And a retirement from a slow clock shortened the week for which the blocks are kept.

**Tests.** `TestAnArchivesSilenceGoesByTheControllersClock` in keeper, `TestAnArchiveWhoseClockWasAheadIsRetired` in mirror, and the case `ops/archive-silence-by-mirrors-clock`.
