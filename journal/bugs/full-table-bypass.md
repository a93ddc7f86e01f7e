# full-table-bypass

**Found by** the tester of Open vSwitch (a model), on real bridges.

**How it showed.** One change of the plan added a policy and a second service at a bridge whose table was full. The first service went on round the firewall,
and the agent logged about 100 refusals.

**Cause.** A switch's whole work was one decision and one atomic bundle. The drop needed no room, but the new service's rule did.

**Fix.** The controllers send a switch its urgent work, which only replaces and removes, by itself. That protects agents of the earlier release too.
The agent, when a bundle is refused, writes the removals and replacements alone, so a refused rule holds up no turn either. Decisions also waited for the fence,
which a full table can keep out; drops and removals no longer do.

**Test.** `TestAFullTableKeepsNoDropOut` in internal/controller/forwarding fails on the code before. `TestARefusedRuleKeepsNoDropOut` and
`TestABridgeWithNoRoomForItsFenceStillTakesADrop` in agent/ovs fail with the agent's part taken out.

**Cost.** Routine work waits while a switch has urgent work, but for every eighth round, so that a removal which is never reported starves nothing.
A service whose prefix changed to an overlapping one needed room for one more flow, until [new-prefix-needs-room](new-prefix-needs-room.md) was fixed.

**Tried, and wrong guesses.** Sending removals first would by itself have opened a new hole. When a service's prefix widens, the old door would go a round before the new one
came, and packets would fall to the operator's flows. So an old door drops until the doors that overlap it are in (`TestAnOldDoorDropsUntilTheNewOneIsIn`, which passes on the old code too).
