# new-constraint-with-first-agent-down

**Found by** the model testers who drew up the list of bugs.

**How it showed.** With its first switch's agent dead, a service went on crossing a switch that it had been told to avoid.

**Cause.** Such a path was stopped by one drop, at the first switch.

**Fix.** It is taken away at every hop, and counts as a breach until then. See [lawful-paths](../lawful-paths.md).

**Test.** `TestAnyOneSwitchStopsAPathThatBreaksANewConstraint` in internal/controller/forwarding, and the case of this name.
