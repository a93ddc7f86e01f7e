# stalled-bridge-loses-links

**Found by** the model that wrote [listing-stalls-bridge](listing-stalls-bridge.md), as a limit of that design. Another model then reproduced it.

**How it showed.** `ovs-vswitchd` stood still for 4 s, and its neighbour shut the gate, though the carrier stayed.

**Cause.** Keep-alives pass through the daemon, and the agent can announce only the stalls that it causes itself.

**Open.** Only thought through: keeping the gate while the carrier stays. To the neighbour, a stall looks just like a circuit that has been switched to a listener, who would then be sent a token that stays good.

**Test.** `lab/cases/ovs/stalled-bridge-loses-links`.
