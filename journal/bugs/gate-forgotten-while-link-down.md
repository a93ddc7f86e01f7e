# gate-forgotten-while-link-down

**Found by** the model testers who drew up the list of bugs.

**How it showed.** With no quorum, an agent restarted while one of its links was down. The link returned, but its gate stayed shut.

**Cause.** The only record of the neighbour was a note in the open gate's flow.

**Fix.** A shut gate leaves a memo in table 253. The agent drops it when the plan unwires the link, or revokes or rekeys the neighbour. A memo that the driver kept by itself would have outlived a revocation.

**Test.** `TestTheNextRunKnowsTheNeighbourOfAShutGate` in agent/ovs, and the case of this name.
