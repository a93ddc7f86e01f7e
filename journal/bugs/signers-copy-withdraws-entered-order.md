# signers-copy-withdraws-entered-order

**Found by** a tester (a model), on real controllers.

**How it showed.** c7 had entered an order, and was out of reach. A signer withdrew it from an earlier copy of the folder. The other seals were lifted, and both epochs saved drains.

**Cause.** The desk ignored a silent survivor unless its own copy held every promise.

**Fix.** A controller lifts its seal only when it is shown enough [renunciations](../deciding-an-order.md). A copy that lacks words can only do less.

**Test.** `TestNoSealIsLiftedWhileASilentSurvivorMayHaveEntered`, and the case of this name.
