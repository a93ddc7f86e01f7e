# trace-delivers-into-empty-table

**Found by** the tester of the clients and connectors (a model), on real bridges.

**How it showed.** `ovs-vswitchd` restarted at a service's last switch. Cairn's rules came back, and the operator's flow in table 1 did not.
None of 20 packets arrived, yet `trace` ended with "delivered" and `audit` exited with 0. With that flow put back, both were right.

**Cause.** The tracer calls a miss in table 1 a delivery if a service's rule led there. That fits a simulated switch, which has no hosts. A bridge drops the packet.

**Fix.** On a switch that has the agent's trap, a miss in table 1 is a miss. Such a way is still judged for a bypass, as adding the flow would make it one.

**Test.** `TestAuditSeesWhatABridgeDoes` in internal/state/trace, which fails on the code before.

**Cost.** If table 1 has flows for single hosts only, `audit` reports the rest of the service's prefix as a black hole.
