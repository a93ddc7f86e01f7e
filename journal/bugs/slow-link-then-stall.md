# slow-link-then-stall

**Found by** the tester of load (a model).

**How it showed.** The link to c4 was congested for 17 s of a storm. Two seconds after it was mended, two others were killed, and commits stood still for up to 2.4 s: c4 had fined honest peers, so the five were no quorum.

**Cause.** That of [pause-blames-honest-peers](pause-blames-honest-peers.md). What the peers could not send had waited in their sockets, and was read at 10,000 messages a second with all newer votes behind it.

**Fix.** The same. Excusing the offence would not have been enough, as the backlog itself delays votes by seconds. It is now dropped after 250 ms. Each new connection has its own 250 ms, or it would be closed
for the empty bucket that the last one left.

**Tests.** `TestABacklogIsDroppedWithItsConnectionAndIsNoOffence` in `mesh`, and `TestABacklogOfAnHonestPeerIsNoOffence` in `lab/sim`, which kills two controllers after the backlog and fails on 8d4d74e.
The tester's drill then passed its three tries; in the last two the worst second after the kills had a p99 of 102 and 73 ms.

**Cost.** None measured.

**A second cause** of the same stall is [slow-connection-outlives-congestion](slow-connection-outlives-congestion.md).

**Not taken.** `TCP_NOTSENT_LOWAT` would keep the backlog in the outbox, which drops old messages. It does nothing for a paused receiver, whose own buffer fills.
