# At a full table, a removed service stays in the ledger and shuts a wider one

**Found by** a tester (a model) of the ledger.

**How it showed.** Two services with no port take 10.0.0.0/8 and 10.9.0.0/24 at a bridge whose table 0 is full. Another controller puts a flow in the place of the narrower one's rule, and the operators then remove that service. The wider one has its room, but delivers nothing 70 s later. The database still has the removed service's key.
It showed in 3 of 3 runs, two of which were cut short after the wait. If the service is removed first, the wider one carries, in one run. It is a regression: with 7abe3d43 it carried again within the wait, in 2 of 2 runs.

**The promise that it breaks.** At a full table rules are still replaced and removed (P95). A wider prefix drops only "while a service's first rule has no room" (reference/bridges.md).

**Class.** Lost packets. The case belongs in `ovs`.

**Cause.** By the code, an entry goes only when the agent removes its flow. The bridge refuses this drop, so the controllers never see it and never remove it. `mendLedger` and `withNarrower` go on shutting the wider rule, with no timer.

**Fix.** A drop that the bridge refuses is reported as a trait, `has no room to drop`, and the controllers remove it unless a service has that entrance. The removal needs no room, and strikes the entry. So the ledger still has no timer.

Two other forms of the report were dropped on paper. As the drop itself, it would make `audit` say that packets are dropped which go to the operator's flows. As a rule with an unknown action, the controllers would count the service as entered, and retire an older drop that still covers it.

**Test.** `lab/cases/ovs/removed-service-haunts-ledger`, `TestADropThatHasNoRoomIsReportedUntilItIsInOrRemoved` and `TestAFirstRuleWithNoRoomIsRemovedOnlyIfNoServiceHasIt`.
