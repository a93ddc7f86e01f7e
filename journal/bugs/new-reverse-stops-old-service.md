# A new service in the other direction stops an older one

**Found by:** a model, as a tester who wrote none of the code.

**How it showed.** A tenant had two services of 60M in one direction, through two firewalls whose links had 100M. It got a third, of 10M, in the other
direction. The preview said "moved 0, lost 0". Both older services were then put on one firewall's links, which had 120M for 30 s. One was stopped, and stayed down.

**Cause.** The write makes the three a `duplex`. `work.following` in `internal/controller/paths/reverse.go` takes any working follower with other waypoints
than its leader's for one that a failure has parted, and makes its demand `Lenient`. Once it has joined the leader it may not go back, so `work.relieve` stops it.

**Fix.** Only a broken follower overbooks. A working one stays where it is until its leader's waypoints have room. The bug came with [another fix](bandwidth-parts-directions.md), and was never released.

**Test:** `lab/cases/placement/new-reverse-stops-old-service`, and `TestANewReverseOverbooksNothing`.
