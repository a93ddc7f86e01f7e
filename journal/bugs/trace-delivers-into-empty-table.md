# trace-delivers-into-empty-table

**Found by** the tester of the clients and connectors (a model), on real bridges.

**How it showed.** `ovs-vswitchd` restarted at a service's last switch. Cairn's rules came back, and the operator's flow in table 1 did not.
None of 20 packets arrived, yet `trace` ended with "delivered" and `audit` exited with 0. With that flow put back, both were right.

**Cause.** The tracer calls a miss in table 1 a delivery if a service's rule led there. That fits a simulated switch, which has no hosts. A bridge drops the packet.

**Test.** `TestAuditFindsABridgeWithNoFlowForAServicesHosts` in internal/cli/trace.

**Open.**
