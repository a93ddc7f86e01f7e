# going-back-leaves-twin-dark

**Found by** a model, as a tester who wrote none of the code. It came with the fix of [twin-hides-dead-link](twin-hides-dead-link.md).

**How it showed.** A switch went back to the agent of 17bc9f12 while a link was down. The link returned and was usable, but its twin was never live again, so the operator's fast-failover group dropped all. The newer agent mended it at its next start.

**Cause.** A twin is made dark by a BFD session in the database, which outlasts the agent. The earlier agent neither knows nor removes it.

**Open.** Clearing those sessions at an orderly stop would make the twin of a dead link live during every restart, and lose the operator's packets then. That is far commoner than going back, so it was not done. Going back has a step instead, which [the reference](../../docs/reference/bridges.md#what-the-agent-sets) gives.

A second attempt, on paper, looked for a dark state that the earlier agent undoes by itself. That agent rewrites the flows of `cairn` and a link's BFD, and makes anew a patch port that it finds wrong. It never changes a twin's row.

| Option | Why not |
|---|---|
| Make the dark twin wrong for it, by taking away its peer | It would make the twin anew without its VLAN settings, which is [a leak](twin-forgets-ports-vlan.md). And with a dead agent, a link that returns would carry none of the operator's packets, group or no group. |
| Make only the near end wrong | The new near end is plain, so the twin would have to be live when it hears nothing, and dark when it hears something. Of BFD, CFM, RSTP and LACP only LACP's fallback is, and it takes seconds and the operator's own frames. |
| Have flows answer the session while the link is up | The earlier agent removes them, and the twin is dark again. |
| Have the neighbour answer it | The twin goes dark when the neighbour goes back too. |
| At an orderly stop, give the near end a session that answers after 10 s | It leans on the jitter of BFD's timers, leaves a session at both ends for good, and does nothing after a kill. |

**Test.** The case `traffic/going-back-leaves-twin-dark`.
