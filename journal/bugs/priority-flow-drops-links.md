# priority-flow-drops-links

**Found by** the tester of the clients and connectors (a model), on real bridges, just after the fix of vlan-masks-collapse.

**How it showed.** Five flows that match a VLAN priority were added, one by one, to a table of 200,000. The bridge's links were reported down 10 times in
one run and 8 in another, and 8 and 21 of 100 packets arrived. Flows with no priority lost none, and nor did the release before.

**Cause.** Each change of such a flow has the agent list its whole table. Open vSwitch carries the keep-alives on the thread that makes the list.

**Test.** `TestAFlowWithATagsPriorityCostsNoListingOfItsTable` in agent/ovs.

**Open.**
