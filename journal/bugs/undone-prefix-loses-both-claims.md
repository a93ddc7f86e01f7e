# undone-prefix-loses-both-claims

**Found by** CI, on an overloaded machine: `ovs/undone-prefix-loses-both-rules` delivered 39 of a tenant's 35,000 packets to another customer, in 193 changes of its prefix.

**Promise.** A packet leaves by its own service's port and VLAN, or not at all, under any mixture of old and new rules (P129).

**Class.** packet. It takes a service within a wider one, a change of its prefix that is undone, and a round that sees half of the switch's report.

**Cause.** It is [the old race](undone-prefix-loses-both-rules.md) again, as source routes lost its fix: the test below fails at 3de508a9 too. The bridge of the failing run was not recorded.
One decision swaps the nested claim of the /24 for that of the /25. The agent reports what it has set before what it has removed, so the view can have both. If the plan then returns to the /24, the view shows its entry, and the round only removes that of the /25.
The switch is left with neither, and the wider service takes the packets until the next report and decision.

The property test missed it because its switches report their whole table in one block, so no view there has half of a change.

**Fix.** The removal of a nested claim carries the entries of the claims within it, and of the narrowest around it, whatever the view shows. A step that finds its entry there does nothing. So a wide service may now keep an entry that it does not need.

**Over 512 claims.** Those do not fit in one decision, so the first fix waited until the view had them all. That trusted the view again, and the race remained if they were removed and put back. It also remained for the first rule of a new, wider service.
Now no such step depends on what the view shows. It carries the blocks, 9 bits narrower than itself, in which the claims lie. No service has those, so each is removed in turn with what lies within it.
The wider service's own packets in those blocks are dropped meanwhile: for at most 3 commits under IPv4, and 14 under IPv6.

| Not chosen | Why |
|---|---|
| Never remove such a claim | The wider service would lose those packets for good, and a default route over 513 prefixes could never be laid. |
| Wait for a marker that the switch reports | An agent reports settings before removals, so a marker proves nothing about an earlier removal. |

**Test.** `TestAnUndoneChangeOfPrefixLeavesNoPacketToAWiderService` in internal/controller/paths, in both directions, and `TestManyPrefixesThatArePutBackLeaveNoPacketToAWiderService`.

Three plain plays of the case did not show the race. With an agent that was patched to wait 300 ms between reporting its settings and its removals, three of three leaked, 952 to 3,698 packets in 46 to 54 changes.
With that agent and the fix, four plays leaked nothing, in 333 changes. A fifth ended in its set-up, since a change of the plan failed on the busy machine.
