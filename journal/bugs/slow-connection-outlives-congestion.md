# slow-connection-outlives-congestion

**Found by** the fixer of switches' homes (a model). Another model found the cause.

**How it showed.** The drill of [slow-link-then-stall](slow-link-then-stall.md) failed in a third to a half of its tries, with nobody blamed. The link to c4 is congested for 17 s and mended, c4 becomes fresh, and two others are killed. Commits then stood still for 0.8 to 4.6 s, which breaks promise 4.

**Cause.** `ss` showed a connection for votes, from the leader to c4, that had outlived the congestion. Three seconds after the mending it still ran at 185 kB/s, with 1 MB unsent, an open window and no back-off. That is presumably BBR's old estimate of the link.
The mesh replaced only silent connections, and this one never was. So c4 was fresh through the others while all that the leader sent it was 5 s late, and the kills left no quorum that could hear each other.
Besides, only the caller listened for silence, so a connection that was dead from caller to callee was kept too.

**Fix.** Both ends send heartbeats, which bear the sender's time. From the gaps between them as sent and as read, the reader knows how far the connection has fallen behind its best, whatever the two clocks say. At 600 ms the connection for votes is replaced as a silent one is: the new one is up before the old
one goes, with its backlog. A callee that finds its connection silent or behind asks the caller to do that. Bulk is replaced only for silence, as a catch-up may rightly fill it.

The drill then passed eight tries of eight, with worst seconds of 85 to 99 ms. Five of the runs of [congestion-outlives-fault](congestion-outlives-fault.md) were repeated, and ended with a p99 of 58 to 77 ms.

**Tests.** `TestAConnectionThatFailsInOneDirectionIsReplaced` in `mesh`, whose three cases each fail without the fix, and `TestDelayIgnoresTheClocksOffsetAndDrift`.
Two older tests counted on a connection's staying up. `TestABannedPeerIsNotReadAndLosesItsBacklog` now sends until it is heard, and `TestSendingNeverWaitsForAPeerThatHasStoppedReading` uses the connection for bulk.
It also dated its messages in the year 1, so the new heartbeats of a caller dropped them as old, in 10 of 30 runs on two busy cores. They are now dated in the future.

**Cost.** Five small frames a second from each caller, and a reading of the clock for each frame. While a link is too narrow, or a controller is 600 ms behind in reading, its connections for votes are replaced again and again, and lose what they held. A liar's false times cost a handshake, as its hanging up does.

**Wrong guesses.** I first suspected my own slower repeats. A log of the lags then showed two controllers that answered everyone but each other, and I took that for TCP backing off in one direction, without looking at a socket. So I fixed only the one-way silence. The drill passed
six tries of six with that, and three more, which proved little: a slow connection was still kept, as the test shows.

**Not taken.** The callee could close the connection itself, but the caller takes that for its death, and would complain about a leader. `TCP_NOTSENT_LOWAT` would move the backlog to the outbox, and leave the connection as slow. Echoing heartbeats needs no clocks, but a peer that is
cut off, and so not read, would call again for as long as that lasts.
