# After a reboot, a tenant falls to the operator's flows

**Found by** the model that built the [sentries](../sentries.md), as what they leave.

**How it shows.** Until the agent hears a quorum, a default route in table 0 takes the tenant's packets.

**Cause.** Only the agent's memory has the bars from which sentries are made.

**Fix.** The agent keeps a [ledger](../ledger.md) of what must drop, also in the bridge's database, and writes it when it connects.

**Test.** `TestABridgeThatLosesItsFlowsShutsItsServicesWithNoQuorum` in agent/ovs, and `lab/cases/ovs/rebooted-tenant-falls-to-table-0`.
