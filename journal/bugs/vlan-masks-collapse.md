# vlan-masks-collapse

**Found by** the tester of Open vSwitch (a model), on real bridges.

**How it showed.** Two flows that differed only by `vlan_tci=0x2000/0x2000` were one in the view. Deleting one lost both, and hid a bypass from `audit`.

**Cause.** OpenFlow 1.4 cannot describe a condition on some of a tag's three priority bits, or on them without a VLAN number. The bridge leaves it out.

**Fix.** A request may hold what a reply cannot. A second connection monitors the flows that fix any of the three bits. When one changes, the flows
that might be described like it are listed under each of the 27 conditions, and each takes the narrowest under which it appears. The main monitor's
changes are applied only after a barrier on the second connection, so a false description is not reported even for a moment, unless that connection is paused.

**Test.** `TestFlowsThatDifferOnlyInATagsPriorityAreToldApart`, and the seeded `TestTheCopyAgreesWithTheBridgeWhateverTheTags`, in agent/ovs. Both fail without the second monitor.

**Cost.** A round trip to the bridge for each batch of changes, which is on the path of a flow's report, and 27 requests for each changed flow of this kind.

**Tried, and wrong guesses.** Open vSwitch's own form of a match keeps the mask, but its monitor is of the earlier OpenFlow versions, which a bridge may have turned off.
The first fix listed the whole table at each such change, and caused priority-flow-drops-links.
