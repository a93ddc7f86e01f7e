# early-draft-is-void

**Found by** a tester of recoveries (a model), before the release.

**How it showed.** Three of seven controllers were killed, and the leader was not among them. An order that was drafted 2 s later was refused by all four survivors at `recover apply`, after it had been signed: each had "voted since". The desk tests drafted as early, and passed only while the leader was among the lost.

**Cause.** A leader with no quorum goes on proposing until its window is full, which took 2.5 s, and the survivors vote for each block. They call themselves stale, and so give evidence, after half a second.

**Fix.** A controller reads its folder twice, the promised latency apart, and gives its evidence only if it has not voted in between. The desk asks again until then. A lying leader can still spread its proposals out, and void one draft with each; the recovery by hand seals first, and is not open to that.

**Test.** `TestADraftHoldsIfTheLeaderSurvives`.
