# unsigned-batch-searched-for-proof

**Found by** the engineer of the protocol's bounds (a model), in a search for long delays. It was in no release.

**How it showed.** Plots with `swamp`, of two simulated seconds each, took 16 s of a core on average. The stack was in `accuse.BadBatch`.

**Cause.** So that a decoy shields no forgery, every faulty entry of a batch is tried. The batch's own signature was checked last. So 2,048 forgeries in an unsigned batch were each made into a proof of 66 KB,
hashed and refused. The simulator charges no time for that, so no test of delays saw it.

**Fix.** The batch's signature is checked first.

**Test.** `TestAnUnsignedBatchIsNotSearchedForProof` in internal/state/accuse: 5,431 allocations for 200 entries without the fix, and under 200 with it.

**Cost.** One more signature for each proof that is built.
