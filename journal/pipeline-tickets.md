# The ticket that a packet bears through a filter

## The problem

A filter is the operator's, so it lives in another bridge, or in an appliance. When a packet comes back, Cairn has to know whose it is and how far it has come.
The bridge prototype wrote that into the destination address, which an Ethernet line cannot allow.

| Carrier | Verdict |
|---|---|
| Registers, metadata, the stack, a tunnel's fields | A patch port clears them all. |
| Leaving the leg's header on | The filter would see no IP. |
| The packet's mark | 32 bits, and it crosses a patch port or a veth pair within one namespace. **Chosen for filters.** |
| A VLAN tag outside the frame's own | 12 bits and a priority, and it crosses a wire. **Chosen for appliances.** |

A service's number and its leg fill 32 bits, and leave none for a zone. So the switch numbers what it inspects: 16 bits of zone, 13 for the tenant's rule, and 3 of entropy.
Those numbers are state. They are given out in turn, so that a packet which an appliance has held back finds its number unused, and not another tenant's. The agent stores them.

## Choices

- **An IP packet has a second witness.** Its Ethernet header is Cairn's anyway, so the ticket is the destination address too, and the packet must still be bound for its prefix. A filter that gives red's packets blue's mark then only drops them. A line has the mark alone.
- **That address is unicast.** The old labels rode in a multicast address, which an appliance that snoops IGMP dropped.
- **At an appliance the VLAN is the tenant,** in both directions, so that a firewall can keep state by VLAN. A line's direction is the tag's priority, from 1 to 7, and IP packets have 0. So an appliance serves 4,094 tenants.
- **The tag comes off before the hash.** At first it came off after. Open vSwitch parses one tag, so a line's tagged frame then showed no IP to the filter behind the appliance, and passed a rule that dropped its port. The hash makes the datapath parse again.
- **A line cannot deliver a tagged frame to an untagged circuit.** The tag might name another tenant's VLAN there.

## What stays

The first two of these were [undone later](lines-at-filters.md).

- Both directions of a line enter an appliance by one port, so it must not learn addresses there.
- A filter sees through as many tags as Open vSwitch parses. A frame with more shows the type `0x8100` or `0x88a8`, as one with MPLS shows `0x8847`. I chose to let the filter judge those, since a line has to carry them. A filter that ends in "pass" lets them by.
- A filter can swap two lines' marks, and an appliance their tags. Both are trusted with what passes through them.
