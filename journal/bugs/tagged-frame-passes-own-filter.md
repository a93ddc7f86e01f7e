# tagged-frame-passes-own-filter

**Found by** a tester (a model) who wrote none of the code, at 17bc9f12.

**How it showed.** A line started in a VLAN at the firewall's own switch. Its frames with a tag of the customer's passed a rule that dropped their port, in that direction alone.

**Cause.** The circuit's tag was removed, and the frame went to the filter with no new reading of its headers.

**Fix.** The stage Reread has the datapath [read the frame anew](../lines-at-filters.md#reading-a-frame-anew) if another tag shows.

**Test.** `TestNothingGoesByBytesThatACustomerChooses` in lab/ovs/trial, on both datapaths; the case `leaks/tagged-frame-passes-own-filter`.

**Cost.** One more pass through the datapath for those frames.
