# Half of a pair stays on a drained switch while its partner is dead in mid-move

**Found by** a model that ran the deriver's property test on more seeds: 225.

**How it showed.** One half had reserved a new path, and its ingress died before it turned. The other's only route crossed that reservation, so it stayed on a drained switch for good.

**Class.** an ignored drain, or a repair that never came.

**Cause.** A half that waits for its turn counts as busy, and no busy one was made to give way.

**Fix.** One whose ingress has no link up gives way all the same, and its other stops lose the reserved chains.

**Test.** `TestOneOfAPairLeavesADrainedSwitchThoughItsPartnerDiesInMidMove` in internal/controller/paths.
