# pause-blames-honest-peers

**Found by** the tester of load (a model).

**How it showed.** A controller that had been paused for 54 s accused its honest peers of flooding, closed their connections and fined them, up to six times each.

**Cause.** The mesh called a second at its full reading rate a flood, on the ground that an honest backlog is bounded by the sender's outbox. The kernel's socket buffers hold megabytes of small messages besides.

**Fix.** Volume is never an offence; [volume-is-no-offence.md](../volume-is-no-offence.md) has the reasons. A connection that has waited for tokens for 250 ms is closed, so that its backlog goes, and nobody is blamed.

**Tests.** `TestABacklogIsDroppedWithItsConnectionAndIsNoOffence` and `TestOnlyALastingExcessIsABacklog` in `mesh`. They replace the test that demanded the offence.

**Cost.** A resumed controller may make six new connections. Its peers see it hang up, which matters only if it leads.

The tester's drill shows the bug only now and then, so its pass proves little. [resumed-controller-shut-out](resumed-controller-shut-out.md) and [slow-link-then-stall](slow-link-then-stall.md) are the better evidence.
