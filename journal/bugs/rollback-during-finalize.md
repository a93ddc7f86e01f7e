# rollback-during-finalize

**Found by** the model that [built the rolling upgrade](../rolling-upgrade.md), and admitted in the manual with no test. **Class:** stop, after an operator's slip.

**How it showed.** Three of seven went back to the earlier release between `plan apply`'s check and its hand-in. About one version a second was made, once for two minutes.
I played it with three controllers of 17bc9f12, and a `cairnctl` that had the check cut out and handed the change in once. It lasted for about 13 s, and the upgraded ones logged 15 times that they gave the change up.

**Cause.** The four made a block with the move, and the three made one without, so neither had a quorum. The four [gave the change up](fast-clock-stops-writes.md) after f+1 terms.
But the three had seen no change fail. In each term they acknowledged its batch again, as they do for an owner that may have died, and the leader named it again.

**Fix** (another model). For four promises after it gives a change up, a controller leaves a move to later rules out of its peers' batches, as the earlier release does. All seven then make one block, and the batch is passed.
Such a block is valid under any release, so this bears only on progress. The earlier release cannot be told to drop the batch.

**A wrong guess.** My first test had a load, and showed a stop of 2 to 4 s with no fix. I took the bug for gone, and had written that down. The real programs, with no load, showed otherwise.

**Measured.** On real programs the stop was about 2 s in each of two runs, and the change was given up once. In the simulator, under load, the slowest report waited 1.9 to 3.3 s in 21 seeds. `TestNoMixOfReleasesForksTheLog` passed with 200 seeds.

**Test.** `TestAMoveThatTooManyCannotFollowIsGivenUpOnce` in lab/sim.

**Cost.** A move that is handed in within 2 s of a change that was given up may have to be handed in again, which `plan apply` does by itself. `cairn controller --submit` goes on handing its change in, and so would renew the stop.
