# dead-agents-link-never-returns

**Found by** the model that wrote [dead-agents](../dead-agents.md), as a limit of that design. Another model then reproduced it.

**How it showed.** A link to a bridge with a dead agent lost its carrier for a second. The service carried nothing 15 s later.

**Cause.** Only a handshake opens a gate again, and that needs both agents.

**Open.** Only thought through: opening the gate again on an echo. The dead agent's bridge has meanwhile sent its token to whoever was on the cable, and cannot choose another.

**Test.** `lab/cases/ovs/dead-agents-link-never-returns`.
