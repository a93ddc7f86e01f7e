# A slow peer got no End-of-RIB in a storm

**Found by** the model testers who drew up this round's list of bugs.

**How it showed.** It had the whole topology, but no marker while the storm lasted.

**Cause.** The marker waited for an empty backlog.

**Fix.** It follows the last link of the first topology.

**Test.** `TestTheFirstTopologyEndsThoughAStormDoesNot` in `internal/mirror/bgpls`, and `lab/cases/routers/end-of-rib-starved`.
