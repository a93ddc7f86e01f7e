# tcp-stall-holds-commits

**Found by** a model, in a trial of TCP between sites.

**How it showed.** In two of four runs under BBR, small messages waited for over 200 ms; see [tcp-between-sites](../tcp-between-sites.md). With two controllers down, every commit needs every vote.

**Cause.** A vote travels on only one of a pair's two connections, and a stalled one is replaced only after 600 ms.

**Open.** Sending each vote on both should hide a stall, for twice the messages. It has not been built.

**Test.** `TestAVoteGetsPastOneStalledConnection` in internal/controller/mesh. It makes the stall up, and says nothing of how often TCP has one.
