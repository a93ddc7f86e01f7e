# bypass-ignores-constraints

**Found by** the model testers who drew up the list of bugs.

**How it showed.** A service counted as protected by a bypass over the switch that it must avoid. After a cut with no quorum, its packets stayed there.

**Cause.** One bypass serves all of a link's services, and its search knew of none of them.

**Fix.** The search keeps to the services' constraints. Where it cannot, the switch exempts the service from the bypass, and it counts as unprotected. See [lawful-bypasses](../lawful-bypasses.md).

**Test.** `TestALinksBypassKeepsToItsServicesConstraints` in internal/controller/forwarding, and the case of this name.
