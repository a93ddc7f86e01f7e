# slow-link-then-stall

**Found by** the tester of load (a model).

**How it showed.** The link to c4 was congested for 17 s of a storm. Two seconds after it was mended, two others were killed, and commits stood still for up to 2.4 s: c4 had fined honest peers, so the five were no quorum.

**Cause.** That of [pause-blames-honest-peers](pause-blames-honest-peers.md). What the peers could not send had waited in their sockets, and was read at 10,000 messages a second with all newer votes behind it.

**Fix.** The same. Excusing the offence would not have been enough, as the backlog itself delays votes by seconds. It is now dropped after 250 ms. Each new connection has its own 250 ms, or it would be closed
for the empty bucket that the last one left.

**Tests.** `TestABacklogIsDroppedWithItsConnectionAndIsNoOffence` in `mesh`, and `TestABacklogOfAnHonestPeerIsNoOffence` in `lab/sim`, which kills two controllers after the backlog and fails on 8d4d74e.
The tester's drill then passed its three tries; in the last two the worst second after the kills had a p99 of 102 and 73 ms.

**Cost.** None measured.

**A second cause.** After [congestion-outlives-fault](congestion-outlives-fault.md) was fixed, the drill failed two tries of six, with commits standing still for 1.3 and 4.5 s. Its fixer first suspected the new, slower repeats.
A log of the second showed instead that no ping between c2 and c4 was answered for seconds after the mending, while both answered the others. That fits TCP still backing off from c2 to c4: only the caller listened for silence, and c2, the caller, could hear c4.
No packets were captured, and how often it happened before that fix was not measured.
Both ends now send heartbeats, and a callee that hears nothing for 600 ms says so, upon which the caller replaces the connection. Closing it would have been simpler, but the caller takes that for the peer's death.
The drill then passed six tries of six, with worst seconds of 113 to 154 ms. `TestAConnectionThatOnlyItsCallerHearsIsReplaced` in `mesh` fails without this. It costs five small frames a second on each connection.

**Not taken.** `TCP_NOTSENT_LOWAT` would keep the backlog in the outbox, which drops old messages. It does nothing for a paused receiver, whose own buffer fills.
