# priority-flow-drops-links

**Found by** the tester of the clients and connectors (a model), on real bridges, just after the fix of vlan-masks-collapse.

**How it showed.** Five flows that match a VLAN priority were added, one by one, to a table of 200,000. The bridge's links were reported down 10 times in
one run and 8 in another, and 8 and 21 of 100 packets arrived. Flows with no priority lost none, and nor did the release before.

**Cause.** Each change of such a flow has the agent list its whole table. Open vSwitch carries the keep-alives on the thread that makes the list.

**Fix.** The agent lists only within the changed flow's other conditions. A request may name a tag only once, so the VLAN number is folded into the field for the
priority bits. Past 64 such flows at once, or if the bridge refused the match, it still listed the table: see [listing-stalls-bridge](listing-stalls-bridge.md).

**Test.** `TestAFlowWithATagsPriorityCostsNoListingOfItsTable` in agent/ovs. With 400,000 flows on a real bridge, a link fell at 3 of 3 such changes before, and at none after.

**Cost.** A flow that has no other condition is within everything, so it still costs a listing of its table.

**Wrong guess.** The first fix took such flows for rare, and large tables with them for rarer. But `vlan_tci=0`, the usual match for untagged frames, is one.
