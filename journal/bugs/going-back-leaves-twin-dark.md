# going-back-leaves-twin-dark

**Found by** a model, as a tester who wrote none of the code. It came with the fix of [twin-hides-dead-link](twin-hides-dead-link.md).

**How it showed.** A switch went back to the agent of 17bc9f12 while a link was down. The link returned and was usable, but its twin was never live again, so the operator's fast-failover group dropped all. The newer agent mended it at its next start.

**Cause.** A twin is made dark by a BFD session in the database, which outlasts the agent. The earlier agent neither knows nor removes it.

**Open.** I would clear those sessions at an orderly stop, though the twin of a dead link would then be live during a restart. Otherwise going back needs a step: `ovs-vsctl clear Interface PORT-twin bfd` for each twin with `bfd:cairn=dark`.

**Test.** The case `traffic/going-back-leaves-twin-dark`.
