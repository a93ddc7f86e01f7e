# early-draft-is-void

**Found by** a tester of recoveries (a model), before the release.

**How it showed.** Three of seven controllers were killed, and the leader was not among them. An order that was drafted 2 s later was refused by all four survivors at `recover apply`, after it had been signed: each had "voted since". The desk tests drafted as early, and passed only while the leader was among the lost.

**Cause.** A leader with no quorum goes on proposing until its window is full, which took 2.5 s, and the survivors vote for each block. They call themselves stale, and so give evidence, after half a second.

**First fix.** A controller read its folder twice, the promised latency apart, and gave its evidence only if it had not voted in between. A lying leader could still spread its proposals out, and void one draft with each.

**Fix.** A survivor promises as long as the order keeps its lock, whatever else it has voted for. A block is saved only by votes to commit, and each of those takes a lock, so the evidence is as good as if it were given at the seal. The wait is gone.

**A wrong guess.** The wait had a second use. Without it, 5 of 150 drafts just after the loss of a quorum counted too few survivors. A survivor that answers later can hold a newer vote of one that answered
earlier, which then passes for an old disk. A liar could always arrange that. So the desk asks such a survivor once more, and then none of 150 did.

**What is left.** A liar that makes up the survivors' quorum can have them save a block after each draft. That does make the order void. The recovery by hand seals first, and is not open to it.

**Tests.** `TestASurvivorThatVotesDuringTheDraftIsAskedAgain`, `TestADraftHoldsIfTheLeaderSurvives` and `TestASurvivorThatHasVotedOnIsNotSealed`.
