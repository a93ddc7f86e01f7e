# known-archive-leaps-after-recovery

**Found by** the tester of clients and mirrors (a model), on a real cluster.

**How it showed.** A mirror was down for a few seconds before a recovery that lost nothing. Its archive then lacked a saved policy. A mirror that stayed up lacked the first versions of the new epoch.

**Cause.** A recovery has no certificate, so the follower had nothing to aim at in the old epoch, and fetched a view of the new one. Aiming there is not enough. The recovery starts from the highest
*locked* block, which may have no certificate anywhere, and `recover apply` dropped it. Without it the new epoch's first view cannot be made, and none of that epoch's blocks can be replayed.

**Fix.** - The recovery's roster holds the header of that block (`recovered_from`). The operators sign the roster's hash, so the order's format and digest are as before, and older agents and clients follow it.
- `recover apply` copies the blocks up to it into the kept blocks.
- The follower aims at that block, cuts any run there, and makes the new epoch's first view itself. If it had gone further, the archive rebuilds that version first.
- The header alone, with no votes, is that block's certificate. It is refused if the block counts as given up.

**Test.** `TestAnArchiveFollowsARecoveryThroughBlocksThatWereOnlyLocked`, `TestAnArchiveTakesNoBlockThatARecoveryGaveUp`, `TestAnArchiveFollowsARecoveryThatKeptALockedViewUnderAnEarlierNumber`
and `TestARecoveryKeepsItsLastBlocksForMirrors`. `TestARecoveryThatLosesVersionsEndsTheWatch` expected the leap, and now demands that there is no gap.

**Cost.** About 250 bytes in a roster, and one more view in the archive. The mirror follows nothing while it rebuilds a version. An older client refuses the proof of the last few versions before
such a recovery, if they were only locked.

**What is left.** An order from an earlier release names no block, and the mirror leaps as before. The recovery's own version could at first be neither [searched](history-gap-at-recovery.md)
nor [read](recovery-version-not-archived.md).

**Wrong guess.** The locked blocks were first kept with their voteless certificate. A follower that had not yet heard of the recovery would have called the sender a liar, so they are kept with none, and sent as a part.
