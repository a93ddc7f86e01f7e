# replug-escapes-waypoints-filter

**Found by** a tester (a model), at 7abe3d43.

**How it showed.** A tenant's first switch was its firewall. Table 1 dropped what came by the tenant's port for UDP port 22, and passed the rest. The port was taken out and put in again. The service followed it, and 20 of 20 forbidden packets arrived. `audit` exited with 0, and the agent logged no warning.
It showed in 2 of 2 runs. With the port left in, none arrived in 1 control.

**Promise.** No packet misses its firewall (P108), and "A flow names a port by its number. If the port comes back with another, it is shut" (`docs/using/filters.md`). That sentence is in the section on the ingress filter, so it can be read as not covering table 1. The manual does not warn against `in_port` there.

**Class.** hole, by an ordinary fault. It is a relative of `replug-escapes-filters-second-table`.

**Cause.** `filterTables.reached` starts from table 250 alone (`newWaypoint` in `agent/ovs/filter.go`), so `movedPorts` passes over table 1 and what it leads to. `shutPort` also works only where there is an ingress filter.

**Fix.** One piece of code now watches both filters, and shuts a port at each that it has left behind. A flow with `reg13=0` does not count.

**Test.** `TestAPortThatLeavesItsFlowsBehindIsShutAtBothFiltersThoughTheirTablesAreFull` in agent/ovs, and the case `ovs/replug-escapes-waypoints-filter`.
