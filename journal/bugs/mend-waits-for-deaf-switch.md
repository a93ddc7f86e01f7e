# mend-waits-for-deaf-switch

**Found by** the tester of the clients and connectors (a model), on real bridges.

**How it showed.** A service's link was cut. The cheapest way round crossed a bridge whose table was full, and a dearer way worked. No packet arrived
in the 21 s that were watched. With room in the table, the path was mended at once.

**Cause.** Every round derives the same detour, and only absent switches are avoided. Nothing notices a switch that leaves its change undone. One with a
full table never turns absent, and one that has lost the controllers does so after 150 s.

**Test.** `TestAMendGoesRoundASwitchThatInstallsNothing` in internal/controller/forwarding.

**Open.**
