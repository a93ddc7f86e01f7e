# new-prefix-needs-room

**Found by** the tester of the fixes to links and gates (a model), by reading the fix of [full-table-bypass](full-table-bypass.md), which brought it in. The last tester (a model) ran it on real bridges.

**How it showed.** A service's prefix was widened from /24 to /23 while its first switch's table was exactly full. Eight seconds later none of 20 packets arrived. Three seconds after the
limit was lifted, all did. With a prefix that did not overlap the old one, and then the old one again, all arrived though the table stayed full.

**Cause.** An old first rule drops until the new ones that overlap it are in, so that no packet falls to a flow that knows of no policy. That took room for one more flow.
The release before swapped the two in one change.

**Fix.** The old rule is still made to drop first, as urgent work. Its removal then goes in the change that adds the last of the new rules that it waits for. The agent treats first rules that are
added and removed under one prefix as a unit. When the bridge refuses a decision, it writes the other removals and the replacements, and then, as one more bundle, the units that need no room. A bridge with no fence gets no such unit.
The agent of the release before writes a decision whole or not at all, which is safe too.

**Test.** `TestAServiceGetsAWiderPrefixInAFullTable` and `TestAnOldDoorStaysUntilTheLastOfItsSuccessorsIsSent` in internal/controller/forwarding. `TestAFirstRuleGoesOnlyWithThoseThatTakeItsPlace` in agent/ovs.

**Cost.** One more bundle after a refusal. A third party's `Installer` must again make a swap whole or not at all, as with the release before, and its contract now says so. A table that is over its limit, or a prefix that is split among more
services than it had, still needs room, and drops until then.

**Not chosen.** The agent could have swapped by itself, taking any dropping rule that a refused one overlaps. But it cannot tell an old rule from that of a live service with no route, whose packets would then take the wider service's path.
Sending the swap with no change to the agent is not safe either: after a refusal it wrote the removals alone.

**A split prefix.** It dropped whole, though there was room for one of its parts. Now a switch that has refused the swap for 1.5 s is offered the first part alone, and the other falls to the operator's flows, as a new service does before its first rule is in.
That is not done where a policy starts in the switch's region: one rule cannot both carry one part and drop the other. `TestHalfOfASplitPrefixIsCarriedInAFullTable` in internal/controller/forwarding.

**Since then,** one heir goes alone only where no tenant or wider service could lose packets by it. See [split-of-down-service-leaks](split-of-down-service-leaks.md).
