# new-egress-overbooks

**Found by** a model, as a tester who wrote none of the code, on real programs: `lab/cases/placement/new-egress-overbooks`.

**How it showed.** A put with another egress was laid over a full link, for 30 s, with no failure.

**Cause.** A chain that stood in for its successor made the demand lenient, as a repair's is.

**Fix.** Only a failure, a drain or a boot makes one lenient. A successor may have the room of the chain that it replaces, and otherwise waits. My first version took any service within 10 s of its ingress's boot for rebooted, and so overbooked again in a young network. It now also asks that the boot came after the last admission or move.

**Tests.** `TestANewEgressOverbooksNothing`.

**Cost.** A service whose new egress has no room stops at once, not 30 s later.
