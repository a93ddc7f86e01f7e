# deleted-filter-passes-all

**Found by** a model tester, who drew up the list of bugs in services on bridges.

**How it showed.** A script deleted the operator's flows by their cookie. The firewall then passed everything.

**Cause.** The agent kept its own flow that passes misses for as long as that stood.

**Fix.** The agent writes no flow in table 1, so a miss there always drops. See [filters-fail-shut](../filters-fail-shut.md).

**Test.** `TestAWaypointThatLosesItsFilterPassesNothing` in lab/ovs, and the case `ovs/deleted-filter-passes-all`.
