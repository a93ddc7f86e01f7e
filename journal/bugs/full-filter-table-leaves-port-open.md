# full-filter-table-leaves-port-open

**Found by** a tester (a model), at 7abe3d43.

**How it showed.** Table 250 held the manual's filter against spoofing, and was at its `flow_limit`. The tenant's port was replugged. The agent logged "a port is shut", the bridge refused that flow, and the service followed the port. 20 of 20 spoofed packets arrived, and `audit` exited with 0.
It showed in 2 of 2 runs. With no limit, none arrived in 1 control.

**Promise.** A port that comes back with another number "is shut until you add its flows again" (`docs/using/filters.md`). The reference forbids a limit only on tables 252 and 253.

**Class.** hole. It is a relative of `full-table-skips-ingress-filter`.

**Cause.** `shutPort` in `agent/ovs/moved.go` needs room in table 250, and neither `carryOut` nor the port's door waits for it.

**Fix.** The flows that shut a port are in tables 252 and 253, which have no limit. The port's `no-receive` would need no room either. It was dropped on paper, since it also stops ARP and link frames.

**Test.** `TestAPortThatLeavesItsFlowsBehindIsShutAtBothFiltersThoughTheirTablesAreFull` in agent/ovs, and the case `ovs/full-filter-table-leaves-port-open`.
