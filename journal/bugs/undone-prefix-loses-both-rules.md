# undone-prefix-loses-both-rules

**Found by** a model tester of the clients and connectors.

**How it showed.** The prefix of a tenant's service was changed from a /24 to a /25 and back, again and again, while `ovs-vswitchd` of its first switch kept stalling for 0.1 to 0.4 s. The tenant sent to an address that was in both. 31 to 688 of its packets were delivered to another customer, by a service with no first port. A flow monitor showed the bridge with neither first rule, for up to 0.9 s.
It is a race, and showed in 4 of 7 runs of 12 to 39 changes each. Where no change undid the one before, nothing leaked in 3 of 3 controls, of 205 changes in all. Nor did it in one run of 93 changes with no stalls.

**Promise.** A packet leaves by its own service's port and VLAN, or not at all, under any mixture of old and new rules (P129). Under a policy, such packets would fall to flows that know of no firewall (P108); that was not run.

**Class.** packet. It takes a slow first switch, and a change that is undone before that switch has reported all of it.

**Cause.** The order of events is from the flow monitor, and the rest was read in the code. An operators' service keeps its number when its prefix changes, so the old first rule counts as its own again as soon as the change is undone.
`queue.pop` in `agent/ovs/queue.go` sends the new drop ahead of the swap, so the view comes to hold both rules. The bridge then removes the old one. If the change is undone before that is reported, `work.retire` in `internal/controller/forwarding/withdraw.go` finds the service `entered` by the rule that has gone, and removes the other with no heir. A removal names no rule that must stand, and waits for no acknowledgement.

**Fix.** The removal of a service's old first rule now carries its own drop along, whatever the view shows. [Bars](../guards.md) had the same race, so the removal of one carries the circuit's others.

**Test.** `TestAChangeOfPrefixThatIsUndoneLeavesARuleAndABar` in internal/controller/forwarding, and the case `ovs/undone-prefix-loses-both-rules`.
