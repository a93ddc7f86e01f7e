# report-only-forgets-filter

**Found by** a model tester of the clients and connectors.

**How it showed.** A firewall's agent ran with `--report-only`, and reported the bridge's filter to the view. `ovs-vswitchd` was restarted, which lost the filter, and the agent was started again to carry services. 20 of 20 forbidden packets arrived. `audit` printed `NO FILTER`, and exited with 0.
It showed in 3 of 3 runs. With an agent that carried services from the start, none arrived in 2 of 2 controls.

**Promise.** Once the agent has seen a filter, an empty table drops all that was to be filtered (P126). The manual leaves out only a filter "that no agent has seen".

**Class.** packet. It takes a restart of the bridge at about the time that it starts to carry services.

**Cause.** `session.watchSettings` in `agent/ovs/fitness.go` calls `recordFilters` only if the agent is not `ReportOnly`. The next agent finds no mark, so `wantsPassMisses` takes the bridge for one that never had a filter.

**Fix.** The agent writes no flow in table 1, so a miss there always drops. See [filters-fail-shut](../filters-fail-shut.md). An ingress filter is still recorded only by an agent that carries services, since one that only reports writes nothing to the database.

**Test.** `TestAWaypointThatLosesItsFilterPassesNothing` in lab/ovs, and the case `ovs/report-only-forgets-filter`.
