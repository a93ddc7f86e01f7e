# A preview missed a route that ends at a silent switch

**Fixed** before any release. Found by the property test of [previews](../what-a-failure-costs.md).

**Class.** wrong answer, on the safe side. A preview said that a service would stop, and its drain needed `--force`.

**How it showed.** The service ends at a switch that takes no new rules. After a drain, its cheapest way to the firewall crosses that switch, and comes back to it.

**Cause.** Such a switch was modelled as links that are shut one way. A router can only avoid a link both ways, so it lost the way in too.

**Fix.** Nothing is shut one way any more. A silent switch is avoided as a switch, unless the service ends there. No leg may start at it. Shut links are simply missing from the services' router.

**What was no bug.** A reader (a model) reported that `simulate` drops both ways a link that is shut one way. The controllers do the same: `fabric.judge` shuts a link if either end has the fault.
The one-way signature had misled the reader, and has gone. The test against a search for every service now shuts one end only, and the test against the deriver shuts one end too.

**Lead, by reading.** A service with constraints, or one that changes its waypoint, needs a new rule at its last switch in order to move. A preview does not warn of that when only that switch is silent.

**Test.** `TestAPreviewFindsTheRouteThatEndsAtASilentSwitch`.
