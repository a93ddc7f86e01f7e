# gate-outlives-dead-link

**Found by** the tester of Open vSwitch (a model).

**How it showed.** A neighbour became a learning switch with no fence. Both ends reported the link down, and 15 s later labels still came in over it.

**Cause.** A port forgot where its cable led only when the light changed.

**Fix.** The gate is part of the bond, which ends when keep-alives fail. See [bonds.md](../bonds.md).

**Test.** `TestAGateShutsWithTheKeepAlives` and `TestRandomCabling` in internal/switches/reporter. Both fail if a bond outlasts the keep-alives.

**Cost.** Traffic from a switch whose agent has crashed now stops after four keep-alives, even where it has no other way and there is no quorum.
