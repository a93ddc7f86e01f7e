# tags-hide-packet-from-filter

**Found by** a tester (a model) who wrote none of the code, at 17bc9f12.

**How it showed.** A filter dropped one UDP port and passed the rest. Under two tags of VLAN 0, 20 of 20 barred datagrams came to the far host's socket. A label of MPLS hid them too.

**Cause.** Open vSwitch reads one tag, so such a frame matched only the rule that passes the rest.

**Fix.** A frame of twelve types that wrap a packet is taken back from a filter only if a flow of Cairn's there has let it by. The agent writes that flow if no rule names an Ethernet type, or if one passes this type by name. Before an appliance, whose tag makes any other the second, a tag of VLAN 0 is removed. [The options](../lines-at-filters.md#what-a-filter-cannot-read).

**Test.** `TestNothingGoesByBytesThatACustomerChooses` in lab/ovs/trial, on both datapaths; the case `leaks/tags-hide-packet-from-filter`.

**Cost.** Such frames stop at a filter that has rules on packets, until the operator passes their type. At the ingress filter the tag of the line's end counts, so there that is any frame with a tag of the customer's. Frames lose a priority tag at an appliance. A tenant has 8,056 IP services at one filter, and had 8,184.
