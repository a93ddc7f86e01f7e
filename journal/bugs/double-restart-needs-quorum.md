# double-restart-needs-quorum

**Found by** a model, as a tester who wrote none of the code.

**How it showed.** With no quorum, a transit switch's agent and `ovs-vswitchd` were restarted together, as for an upgrade of Open vSwitch. Its gates stayed shut until a quorum was back. Either restart alone needed none.

**Cause.** While the plan cannot be read, a gate opens only for its last neighbour. That was kept in the agent's memory and in a note in the bridge's flows, and both had gone.

**Fix.** The state file has each link's neighbour too, and is written before the flows whenever one changes. So a neighbour whose revocation has reached the bridge is not remembered.
The tokens stay out of the file: a bridge that has restarted shakes hands anew. The note keeps its copy, for a lost file and for an earlier release's agent, which ignores the new field.

**Test.** The case `traffic/double-restart-needs-quorum`, and `TestOnRealBridges` in agent/internal/bridge.

**Cost.** The file is written whole when a link gains or loses its neighbour.
