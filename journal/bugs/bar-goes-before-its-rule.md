# A removed service's bar goes before its rule, and packets pass round the firewall

**Found by** a tester (a model) of the fix of [application-takes-transit](application-takes-transit.md), at 77c65aec, from a lead in `leads-ports.md`.

**How it showed.** The operators' flow sends west's packets over a link to e. An application has a service with no first port that starts and ends at e, and its bar keeps those packets out. It removes the service while two other writes wait for the bridge, whose `ovs-vswitchd` stands still for half a second.
West's packets then came to e's host with no firewall, for 52 to 816 ms on busy cores. That was so in 11 of 12 removals, and in 3 of 3 runs. A monitor of the flows showed the bars deleted 132 to 215 ms before the first rule.
With no stall, 83 ms of packets leaked once in 40 removals. That one was not traced.

**Control.** With the same stall and writes, and no removal, no packet came in six tries.

**The promise that it breaks.** An application cannot evade a policy (P141), and "cannot take packets that your own flows send over a link round their firewall" (CHANGELOG.md).

**Class.** packet. The case belongs in `ovs`.

**Cause.** `queuedStep.stops` in `agent/ovs/queue.go` counts the removal of any flow but a first rule as one that stops packets. A bar's removal lets them through. So whenever more than one decision waits, `pop` sends it ahead of the removal of the rule that it guards.
The bars between owners take the same way, so one application's tenant should reach another's service likewise. That was not run.

**Fix.** A step that takes away a guard or an exemption keeps its place in the queue. An admission, a pass, a refusal and an exemption had the same fault, which only the queue's own test showed.
That test found a second way. The rule's removal was left out of the bar's decision as a repeat, and a full queue then lost the earlier decision that had it. Such a decision now keeps its removals of first rules.

**Test.** `lab/cases/ovs/bar-goes-before-its-rule`, which passed in 5 of 5 runs, and `TestNoGuardOrExemptionGoesBeforeTheRuleThatNeedsIt`.
