# abandoned-order-hides-loss

**Found by** a tester (a model), on real controllers.

**How it showed.** A liar put an abandoned order, which accepted a loss, in its evidence. The next draft went on from that order, said that nothing was lost, and dropped a drain that honest survivors held.

**Cause.** `Gather` joined each source's lineage as if it were a trusted file, and then counted only the locks of the newest epoch.

**Fix.** A draft cuts each lineage back to what the evidence shows to be [in force](../deciding-an-order.md). A source that claims more is no survivor.

**Test.** `TestALiarsUnappliedOrderLeadsNoDraftAstray`, and the case of this name.
