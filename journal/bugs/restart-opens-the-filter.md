# restart-opens-the-filter

**Admitted** in the manual, which advised an option.

**How it showed.** A restart of `ovs-vswitchd` empties table 1. The agent then put back the rules and its flow that passes misses, and the firewall passed everything until the operator filled the table again.

**Cause.** An emptied table looks like one that never had a filter, and those must go on forwarding after an upgrade.

**Fix.** The agent records in the bridge's `external_ids` that it has seen a filter. On such a bridge it adds its flow for misses only under a filter that has been still for a second. `audit` calls a miss in a table with no filter a black hole.

| Option | Why not, or why |
|---|---|
| A file beside the agent | The agent keeps no state, and a new container would lose it. |
| Never pass misses again, once there has been a filter | A list of drops that was loaded before the first service would stop everything. |
| Drop whenever the table has no filter | To delete the last of a list of drops would stop everything. So a flow for misses that still stands is left. |
| Pass misses as soon as one flow is back | A script that adds flows one by one would open the firewall for as long as it runs. |

**Test.** `TestAWaypointThatLosesItsFilterPassesNothing` in lab/ovs.

**What is left.** A script that pauses for over a second before its last drop opens that gap, as it always did. A filter that came and went while no agent ran is not remembered.
If the table is emptied in the moment in which the agent writes its flow for misses, that flow stands, and only `NO FILTER` shows it.

**Since then,** this guessing has gone, and those gaps with it. See [filters-fail-shut](../filters-fail-shut.md).
