# tcp-stall-holds-commits

**Found by** a model, in a trial of TCP between sites.

**How it showed.** In two of four runs under BBR, small messages waited for over 200 ms; see [tcp-between-sites](../tcp-between-sites.md). With two controllers down, every commit needs every vote.

**Cause.** A vote travels on only one of a pair's two connections, and a stalled one is replaced only after 600 ms.

**Open.** Sending each vote on both should hide a stall, for twice the messages. It has not been built.

**Test.** `TestAVoteGetsPastOneStalledConnection` in internal/controller/mesh. It makes the stall up, and says nothing of how often TCP has one.

## Fixed

[Votes go by datagrams](../votes-by-datagrams.md), and the test now demands that one passes a connection which carries nothing. On a TUN device under BBR, the longest wait fell from 195 ms to 11.

Where UDP is barred, or a leader's link loses packets all the time, votes still go by that one connection.
