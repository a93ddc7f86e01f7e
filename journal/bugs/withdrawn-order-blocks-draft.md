# withdrawn-order-blocks-draft

**Found by** a tester (a model), on real controllers.

**How it showed.** A liar put a withdrawn order in its evidence. Every draft failed, and the error named an honest survivor.

**Cause.** `Gather` followed the order, [as it did an abandoned one](abandoned-order-hides-loss.md). An honest survivor's version then proved it void.

**Fix.** The same: the order is not in force, so it is dropped. If one that is in force proves void, the error names those that followed it.

**Test.** `TestALiarsUnappliedOrderLeadsNoDraftAstray`, and the case of this name.
