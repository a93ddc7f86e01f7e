# unfiltered-firewall-passes-audit

**Found by** a model tester, who drew up the list of bugs in services on bridges.

**How it showed.** A firewall that never had a filter passed everything, and `audit` exited with 0.

**Cause.** Misses passed by default, and the agent's flow for them counted as an inspection.

**Fix.** Such a firewall drops, so `audit` finds black holes. `service status` names it too. See [filters-fail-shut](../filters-fail-shut.md).

**Test.** `TestTheOperatorsTableFiltersAPolicysTraffic` in lab/ovs, and the case `ovs/unfiltered-firewall-passes-audit`.
