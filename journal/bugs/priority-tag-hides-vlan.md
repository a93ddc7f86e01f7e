# priority-tag-hides-vlan

**Found by** a model, as a tester who wrote none of the code. 17bc9f12 has it too, and the fix of [tags-hide-packet-from-filter](tags-hide-packet-from-filter.md) left it.

**How it showed.** A firewall's filter dropped VLAN 20 of a line, and passed the rest. With a priority tag before the tag of VLAN 20, 20 of 20 frames passed, at a waypoint and at an ingress filter, with either type of outer tag. Linux takes such a tag off and gives the frame to VLAN 20. That last step is from its source: the test's kernel has no VLAN devices.

**Cause.** `gates` opens for all wrapped frames if no rule names an Ethernet type. A rule on `dl_vlan` also judges such a frame differently.

**Fix.** If a rule names a VLAN, and the tag that it sees is the customer's, a wrapped frame has a gate under any outer tag but that of VLAN 0.

**Test.** The case `leaks/priority-tag-hides-vlan`. `TestNothingGoesByBytesThatACustomerChooses` in lab/ovs/trial.

**Cost.** 13 gates in place of one.
