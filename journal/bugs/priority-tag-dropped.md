# priority-tag-dropped

**Found by** a tester (a model) who wrote none of the code, at 17bc9f12.

**How it showed.** An IP service on an untagged port dropped every packet with a tag of VLAN 0.

**Cause.** Its flow asked for no tag at all.

**Fix.** It asks for no VLAN, and the tag goes before the ingress filter.

**Test.** `TestNothingGoesByBytesThatACustomerChooses` in lab/ovs/trial, on both datapaths; the case `traffic/priority-tag-dropped`.

**Cost.** None.
