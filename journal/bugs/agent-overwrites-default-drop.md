# agent-overwrites-default-drop

**Found by** a model tester of the clients and connectors.

**How it showed.** A firewall that carried a service got its first filter by `ovs-ofctl add-flows`, from a file that empties table 1 and then adds the manual's two flows. The command succeeded. Afterwards the default drop was gone, and the agent's flow that passes misses stood in its place. Five seconds later 20 of 20 forbidden packets arrived, and nothing puts the drop back. `audit` exited with 0, and did not print `NO FILTER`.
It is a race. It showed in 6 of 6 runs, at the first load in four and at the second in two. With no `delete` line the drop stood in 2 of 2 controls, of 25 loads each.

**Promise.** At a waypoint a packet goes on only if the filter gives it back, and a miss does not pass where the operator has a flow at priority 0 (P125).

**Class.** packet. It takes only plain use.

**Cause.** `passMisses` in `agent/ovs/filter.go` has the table, priority and match `table=1,priority=0,reg13=1`. That is exactly the default drop that `docs/using/filters.md` tells the operator to write, though `journal/filter-step.md` counts on the agent's match being its own.
The agent sees its flow deleted, and `wantsPassMisses` holds, since the bridge has had no filter. `mendFilter` adds the flow again, and that bundle commits after the operator's drop, which an OpenFlow add replaces. From then on `passesMisses` keeps it.

**Fix.** The agent writes no flow in table 1, so a miss there always drops. See [filters-fail-shut](../filters-fail-shut.md).

**Test.** `TestAWaypointThatLosesItsFilterPassesNothing` in lab/ovs, and the case `ovs/agent-overwrites-default-drop`.
