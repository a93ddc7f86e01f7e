# recreated-bridge-forgets-filter

**Found by** a model tester, who drew up the list of bugs in services on bridges.

**How it showed.** A firewall's bridge was deleted and made again. The rules returned, and everything passed.

**Cause.** The only record of the filter was in the bridge's own row.

**Fix.** The agent writes no flow in table 1, so a miss there always drops. See [filters-fail-shut](../filters-fail-shut.md). The ingress filter's record is in the database's root.

**Test.** `TestAWaypointThatLosesItsFilterPassesNothing` in lab/ovs, and the case `ovs/recreated-bridge-forgets-filter`.
