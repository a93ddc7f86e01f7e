# given-up-vote-stops-recovery

**Found by** a tester of the promises (a model), by reading, and then shown in the simulator.

**How it showed.** All seven controllers went back to snapshots, and the operators recovered from those and kept them all. One liar had kept the votes that the others had cast
after the snapshots, and gave each its own in answer to its first probe. All six said "its disk is old" and waited for a rejoin that nobody could commit. The new epoch never had a block.

**Cause.** A recovery keeps a member's incarnation and the vote counter on its disk. The watermark knew that votes from before a recovery are given up, but `findForgotten` took a vote of any epoch.
An honest peer also went on holding the old vote, with its higher counter, in place of the new epoch's.

**Fix** (a model). Only a vote since the last recovery shows an old disk. No promise of an earlier epoch binds under an order. A peer's vote of a later epoch replaces the one that is held, whatever its counter.

**Test.** `TestVotesThatARecoveryGaveUpCostNobodyItsMemory` in lab/sim.
