# going-back-leaves-twin-dark

**Found by** a model, as a tester who wrote none of the code. It came with the fix of [twin-hides-dead-link](twin-hides-dead-link.md).

**How it showed.** A switch went back to the agent of 17bc9f12 while a link was down. The link returned and was usable, but its twin was never live again, so the operator's fast-failover group dropped all. The newer agent mended it at its next start.

**Cause.** A twin is made dark by a BFD session in the database, which outlasts the agent. The earlier agent neither knows nor removes it.

**Open.** Clearing those sessions at an orderly stop would make the twin of a dead link live during every restart, and lose the operator's packets then. That is far commoner than going back, so it was not done. Going back has a step instead, which [the reference](../../docs/reference/bridges.md#what-the-agent-sets) gives.

**Test.** The case `traffic/going-back-leaves-twin-dark`.
