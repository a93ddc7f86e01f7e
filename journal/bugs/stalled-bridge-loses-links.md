# stalled-bridge-loses-links

**Found by** the model that wrote [listing-stalls-bridge](listing-stalls-bridge.md), as a limit of that design. Another model then reproduced it.

**How it showed.** `ovs-vswitchd` stood still for 4 s, and its neighbour shut the gate, though the carrier stayed.

**Cause.** Keep-alives pass through the daemon, and the agent can announce only the stalls that it causes itself.

**Open.** To the neighbour, a stall looks just like a circuit that has been switched to a listener. These were thought through, and none was built.

| Option | Why not |
|---|---|
| Keep the gate and the stamp while the carrier stays | The listener is sent a token that stays good. That undoes [gate-outlives-dead-link](gate-outlives-dead-link.md). |
| Keep the gate, and stop stamping | The far end has sent this gate's token for four keep-alives by then. And the controllers take two open gates to mean that a link forwards, so they would misjudge a silent cut. |
| The stalled bridge's agent tells its neighbours by way of the controllers | That needs a new record, and a commit and a proof within the 400 ms of the hold. |

A longer `keep_alive_ms` rides out longer stalls, and finds silent cuts later.

**Test.** `lab/cases/ovs/stalled-bridge-loses-links`.
