# A revoked switch reaches past a neighbour whose agent is dead

**Found by** a model that was porting the tests on real bridges. One line of `TestAGateForARevokedNeighbourIsShownUntilItsAgentIsBack` no longer held.

**How it showed.** The agent of `b` stopped, and its neighbour `c` was then revoked. Five seconds later a frame from `c`, with a leg's tag, crossed `b` and the firewall's switch, and reached a host at `a`.

**Class.** leak. It is new since 5be4ffd7.

**Cause.** [revoked-switch-keeps-gate](revoked-switch-keeps-gate.md) leaves the gate at `b` open. The old deriver then had all of `b`'s live neighbours shut their gates to it, so only `b`'s own hosts could be reached.
The new one has no such decision, and transit switches follow any header that a trusted neighbour sends.

**What limits it.** The sender needs the tag of a leg, so it must have carried that leg, or have had a reader's key. It then reaches that leg's end, wherever that is. `cairn_wrong_gates` and `audit` show the open gate.

**Open.** Either the neighbours of a switch with a wrong gate shut theirs, as before, which stops all its services. Or a revocation gives new tags to every leg. Until then, restart the agent or pull the cable.

**Test.** `TestWhatARevokedNeighbourSendsToADeadAgentsBridgeGoesNoFurther` in lab/ovs.
