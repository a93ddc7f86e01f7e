# dead-end-agent-stops-repair

**Found by** the model testers who drew up the list of bugs.

**How it showed.** With the last switch's agent dead, a service was not repaired when a middle switch died.

**Cause.** A dead agent's links are down in the view, so the last switch was an island.

**Fix.** A repair that finds no route keeps the ends of the path as far as they have such links, and searches between them. See [lawful-paths](../lawful-paths.md).

**Test.** `TestAPathLeavesASwitchThoughItsEndsHaveNoAgent` in internal/controller/forwarding, and the case of this name.
