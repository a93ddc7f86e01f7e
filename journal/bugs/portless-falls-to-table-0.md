# After a restart, a service with no first port falls to the operator's flows

**Found by** the seeded trial of bridges, with seed 1, on a very busy machine.

**How it showed.** 360 frames left by a flow of the operator's in table 0, one of them 9 s after `ovs-vswitchd` had restarted. The same run counted 348 times that a diverse pair shared a switch. That was not traced; [another such count](../leads-paths.md) was the judge's own mistake.

**Cause.** [Sentries](../sentries.md) stand only for services with a first port.

**Fix.** The agent keeps a [ledger](../ledger.md) of what must drop, also in the bridge's database, and writes it when it connects.

**Test.** `TestABridgeThatLosesItsFlowsShutsItsServicesWithNoQuorum` in agent/ovs, and `lab/cases/ovs/portless-falls-to-table-0`.
