# constrained-waits-for-full-table

**Found by** the model testers who drew up the list of bugs.

**How it showed.** After a cut, a service stayed on a bypass over the switch that it must avoid, because its best route had a full table.

**Cause.** Services with constraints had a repair loop of their own, which laid no rival routes for a path on a bypass.

**Fix.** That loop is gone, and no such bypass is taken. See [lawful-paths](../lawful-paths.md).

**Test.** `TestConstrainedServicesGoRoundAFullTable` in internal/controller/forwarding, and the case of this name.
