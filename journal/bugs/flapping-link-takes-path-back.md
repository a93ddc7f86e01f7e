# flapping-link-takes-path-back

**Found by** a tester of the released programs (a model), on real bridges.

**How it showed.** The cheapest link was up for 3 s and down for 1, and had the path at 8 of its 8 falls, though another way was sound throughout. One that lost 40% of its packets had it most of the time.

**Cause.** The only damping is the review, every 2.56 s, which moves a path onto its route. A link that stays up for that long wins it back. A round is a function of one version, and goes by no link's past.
The manual said that a flapping link does not move the path at each flap, which holds only for quicker flaps.

**Fix.** Reviews and repairs keep off an [unsteady](../flap-damping.md) link while there is another way.

**Test.** `TestAPathKeepsOffAFlappingLink` in internal/controller/forwarding.
