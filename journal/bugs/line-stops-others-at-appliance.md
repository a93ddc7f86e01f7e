# line-stops-others-at-appliance

**Found by** a tester (a model) who wrote none of the code, at 17bc9f12.

**How it showed.** The appliance was the manual's Linux bridge. A line's customer sent 16 frames, and another tenant lost all its packets while its status was sound.

**Cause.** The frames' sources were the addresses to which Cairn sends IP packets through an appliance. The bridge learnt them on the port by which all frames enter, and discarded whatever was bound for them. A line could do the same to another line's hosts.

**Fix.** A line's source addresses are XORed with a secret of the switch's on the way through an appliance. Multicast for IP and for IEEE 802.1 passes it as unicast, so a customer's IGMP query stops nobody's groups either. [The options, and what is left](../lines-at-filters.md#a-bridge-that-learns).

**Test.** `TestNothingGoesByBytesThatACustomerChooses` in lab/ovs/trial, on both datapaths; the case `leaks/line-stops-others-at-appliance`.

**Cost.** A switch with an appliance has some 300 more flows, and a cache entry for each pair of a line's addresses. An appliance cannot judge a line by its MAC addresses. Frames that are inside it when the agent is upgraded, or loses its state, leave with a wrong source.
