# table-with-no-stream-holds-link

**Found by** the model that fixed [narrow-hop-stalls-bulk](narrow-hop-stalls-bulk.md), in the simulator.

**How it shows.** A switch's datagrams pass, and none of its streams do. It gains 2,000 flows, and a port goes dark. The link stays up until a stream passes.

**Cause.** A table goes only by a stream, and later reports commit after it. The switch does not turn to its neighbours while f+1 controllers answer.

**Open.** No fix was tried. To poll whenever a table is late would set every switch relaying in an overload, so the switch must first judge its streams as it does its datagrams.

**Test.** `TestALinkDownIsSavedBehindATableThatNoStreamCarries` in lab/sim is expected to fail.
