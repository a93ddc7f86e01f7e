# continuing-table-opens-filter

**Found by** a model tester of the clients and connectors.

**How it showed.** A bridge's tables were set to send their misses on to the next, with `ovs-ofctl mod-table br0 all continue`. Its ingress filter was then deleted. The agent logged that "the bridge drops what it is to filter", but 20 of 20 forbidden packets arrived. `audit` exited with 1, though only for two loops of packets that belong to no service.
It showed in 3 of 3 runs. With the default setting, none arrived in 2 of 2 controls. A lost filter in table 1 did drop under that setting, in one run.

**Promise.** Once the agent has seen a filter in table 250, an empty table drops all that was to be filtered (P126).

**Class.** packet. It takes a rare setting, which the manual names and the agent accepts, and a lost filter.

**Cause.** `session.wantedFilter` in `agent/ovs/filter.go` shuts a lost filter by writing no flow for misses, and counts on a miss to drop. `screening` in `agent/ovs/screen.go` enters table 250 by `goto_table`, which obeys the setting. The next table is 251, the one that passes packets.

**Fix.** Table 250 is entered by `resubmit`, which heeds no setting. A miss in the operator's tables 2 to 249 could run on to table 251 in the same way, so a waypoint now drops it in table 250.

**Test.** `TestNoSettingForMissesOpensAFilter` in lab/ovs, and the case `ovs/continuing-table-opens-filter`.
