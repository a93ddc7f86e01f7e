# listing-stalls-bridge

**Found by** the fixer of gates (a model), on real bridges, from a lead that was left by [large-table-drops-links](large-table-drops-links.md).

**How it showed.** A bridge had 400,000 flows in one table, on two cores. Adding 200 flows with a VLAN priority took its link down, and so did deleting them. With 100,000 flows no link fell.

**Cause.** Open vSwitch carries keep-alives on the thread that lists and changes flows. An echo on a connection of its own shows the stall, in which the agent has no part. But the agent brought some on:
past 64 changed flows with a VLAN priority, or after a pause of its monitor, it listed the whole table.

| On 400,000 flows | Worst echo | The link | With the fix |
|---|---|---|---|
| Nothing | 7 to 11 ms | stayed | |
| 200 flows with a VLAN priority are added, and deleted | 361 and 397 ms | fell both times | 7 ms, and it stayed |
| 5,000 flows with `vlan_tci=0` are added, and deleted | not run | | 7 and 65 ms, and it stayed |
| One flow with only `vlan_tci=0x2000/0x2000` is added | | | 343 and 425 ms; it fell in 1 of 2 |
| The operator's `ovs-ofctl dump-flows` | 269 to 451 ms | fell in 3 of 5 | the same |
| The operator writes the table again, as one bundle | 789 and 887 ms | fell both times | the same |

**Fixed in part.** Nearly every flow with a condition on a VLAN priority also says whether there is a tag, which OpenFlow does describe. The agent now lists only the flows that want a tag, or only those that want none.
`TestAFlowWithATagsPriorityCostsNoListingOfItsTable` in agent/ovs fails without that.

**Open.** The agent still lists much or all of a table for a flow that fixes a priority bit and does not say whether there is a tag, after a deletion that the monitor has lost, and if most of the table matches on VLANs.
`TestAFlowWithOnlyAPriorityBitCostsNoListingOfItsTable` shows the first, and is expected to fail. With `keep_alive_ms = 500` the link stayed up through the table's last three rows.

**Considered, and not built.**

- A listing cannot be cut into parts in general. A request selects the flows that have certain conditions, cookies or outputs, and a table's flows may share them all.
- The agent could ask its neighbours for a longer hold before it lists, as it does before a restart. It would have to guess the length, and a link that really failed meanwhile would keep its gate and its routes
  for that long. Nor could it foresee the operator's own requests, which stall the bridge as much or more. A link that is wrongly down for a moment is the safe side.
