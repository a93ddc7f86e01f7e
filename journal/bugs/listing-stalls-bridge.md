# listing-stalls-bridge

**Found by** the fixer of gates (a model), on real bridges, from a lead that was left by [large-table-drops-links](large-table-drops-links.md).

**How it showed.** A bridge had 400,000 flows in one table, on two cores. Adding 200 flows with a VLAN priority took its link down, and so did deleting them. With 100,000 flows no link fell.
The operator's `ovs-ofctl dump-flows` held the bridge up for 269 to 451 ms, and the link fell in 3 runs of 5. Writing the table again as one bundle took 789 and 887 ms, and it fell both times.

**Cause.** Open vSwitch carries keep-alives on the thread that lists and changes flows. An echo on a connection of its own shows the stall, in which the agent has no part. But the agent brought some on.
It has to read flows again when their condition on a VLAN priority [cannot be described](vlan-masks-collapse.md), and when [a deletion is lost](ghost-flows.md), and it read far more than was in doubt.

**Fewer listings.** A first fix listed only the flows that want a tag, or only those that want none. The second replaced that with three rules.

- The flow that has no such condition is listed only if it may have changed. One connection hears of every change, and the other only of flows with such a condition, so equal counts mean that it has not.
- The flows in doubt are cut up by bits of their addresses and by other fields, until the conditions that a part has in common select at most 16,384 flows of the agent's copy.
- One part is read in a turn. Gates and leases wait for a turn, and must not wait for a table.

The table has 400,000 flows, each for one IPv4 address, on two cores of a busy machine, in one run each. The figures are the worst echo in ms. A link may fall from 300.

| | Before | After | Each flow has a VLAN: before | After | And a priority: before | After |
|---|---|---|---|---|---|---|
| A flow with only `vlan_tci=0x2000/0x2000` is added | 285 | 13 | 263 | 16 | 568 | 440 |
| 200 flows with a VLAN priority are added | 5 | 8 | 264 | 19 | 499 | 197 |
| 5,000 are | 21 | 28 | 326 | 23 | 704 | 142 |
| The deletion of one of the 400,000 is lost | 276 | 77 | 272 | 70 | | |
| The deletion of a flow with no condition is lost | 248 | 317 | 287 | 573 | 383 | 528 |

**Tests.** In agent/ovs, `TestAFlowWithOnlyAPriorityBitCostsNoListingOfItsTable` and `TestALostDeletionIsLookedForInParts` fail without the fix. `TestTheCopyAgreesWithTheBridgeThroughPauses` is seeded,
and fails if the counts are ignored, or if changes are trusted while the second connection is paused. `TestEveryStemIsInOnePartThatSelectsItAndFewOthers` is in internal/switches/openflow.

**Cost.** A lost deletion in such a table is mended in 5 to 6 s, where it took 2, and the cutting up takes one turn of 3 to 5 s. If the parts do not show it, the whole listing still follows: 10 to 17 s in all,
and 73 s in place of 34 where every flow has a VLAN priority. A change of a flow with a VLAN priority takes two more round trips, and fewer listings.

**What is left of them.** A request selects the flows that have *at least* some conditions, so whatever selects a flow with no
condition selects them all. The agent still makes one large listing:

- when the lost deletion is of a flow whose conditions a large part of the table shares, or the table's flows differ only in priority or in a field that takes no mask;
- when such a flow has a VLAN priority, and is changed among thousands of others, or most of the table has that priority too;
- when it starts. Its own links are held or down then, but another bridge of the same `ovs-vswitchd` is held up too.

Where every one of the 400,000 has a VLAN priority, the whole listing is a turn of 24 to 26 s, and was 33 before. That is longer than a lease, so the gates would shut meanwhile.

Nor can the agent foresee the operator's requests. With `keep_alive_ms = 500` the link stayed up through those.

**Fix.** Both ends now hold a link for 5 µs for each of the bridge's flows, plus four times its last sweep. The objection to that, below, has gone: tokens keep the gate safe, and BFD moves the traffic. With 400,000 flows, three listings and
a rewrite of the table, with stalls of up to 1.3 s, shut no gate (one run). The view of so large a bridge shows a silent cut after 2 s. One bundle that makes a small table huge can still outlast the hold.
`TestASwitchThatStallsNoLongerThanItSaidLosesNoLink` is in internal/switches/reporter.

**Tried, and wrong guesses.**

- I first wrote that a listing cannot be cut into parts. That holds only for the widest flows, and the agent's copy says which those are.
- With every part read in one turn, a lost deletion kept the driver from writing for 4 to 6 s, and a lease has 12 s to spare. Hence the third rule.
- Each part first took all 27 requests, and each request has the bridge search the table. A start on 400,000 flows with a VLAN priority then took over 40 s, in place of 26. Requests that a wider one has shown
  to be empty are now left out, and a start is not cut up.
- Not built: the agent could ask its neighbours for a longer hold before it lists. A link that really failed meanwhile would keep its gate and its routes for that long, and a link that is wrongly down is the safe side.
- Not built: renewing leases without waiting for the monitor's turn. The gates would then outlast the turn of 24 s, but so would a gate on a bridge whose agent can write no drop meanwhile. A shut gate is the safe side.

**Tried since** by the tester of labels (a model): in 103 rounds of random changes to flows with VLAN priorities, 83 of them beside 20,000 other flows, and with the agent paused in some, the view always came to agree with the bridge.
