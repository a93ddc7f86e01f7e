# table-with-no-stream-holds-link

**Found by** the model that fixed [narrow-hop-stalls-bulk](narrow-hop-stalls-bulk.md), in the simulator.

**How it shows.** A switch's datagrams pass, and none of its streams do. It gains 2,000 flows, and a port goes dark. The link stays up until a stream passes.

**Cause.** A table goes only by a stream, and later reports commit after it. The switch does not turn to its neighbours while f+1 controllers answer.

**Fix.** The largest report now fits in a switch's datagrams. Once bulk has waited for 3 s while f+1 controllers answer and do not say that they are overloaded, its retries go by datagrams and by streams in turn. The table stays with the one that works.
In the simulator the link is down within 4.5 s.

**Limits.** A controller of 13b75d06 drops such a message if it is over about 12 KiB. A report is lost with any of its datagrams, so a line that bars streams and also cannot queue 25 datagrams may still hold it. That was not played.

**Test.** `TestALinkDownIsSavedBehindATableThatNoStreamCarries` in lab/sim.
