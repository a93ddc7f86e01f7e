# dead-agents-link-never-returns

**Found by** the model that wrote [dead-agents](../dead-agents.md), as a limit of that design. Another model then reproduced it.

**How it showed.** A link to a bridge with a dead agent lost its carrier for a second. The service carried nothing 15 s later.

**Cause.** Only a handshake opens a gate again, and that needs both agents.

**Open.** The dead agent's bridge sends its token to whoever is on the cable, and cannot choose another. These were thought through, and none was built.

| Option | Why not |
|---|---|
| Open the gate again on an echo | A host that listened at the dead end has the token that answers. The request also gives a host at the live end the token that the dead bridge admits for good. |
| A knock and an answer, both secret and agreed beforehand | The gate opens only to the true bridge, but for a token that a host may have heard meanwhile. That is [shown-token-stays-good](shown-token-stays-good.md) again. |
| And a spare token, which the knock puts in the stamp by a `learn` action | Flows give fixed answers. A host that visits the live end, the dead end and the live end again carries the knock and the answer across, and gets labels past the firewall. Today that needs both agents down. |
| Open only if no packet left the dead bridge meanwhile | Nobody can read its counters. |

Each would trade the promise that a host on a moved cable gets nothing in for availability after two faults. Starting the agent brings the link back.

**Test.** `lab/cases/ovs/dead-agents-link-never-returns`.
