# An appliance that swaps VLAN tags can mix tenants whose prefixes overlap

**Found by** a model, as what is left of [appliance-mixes-overlapping-tenants](appliance-mixes-overlapping-tenants.md).

**How it shows.** Two tenants with one prefix pass an appliance, which gives every packet the Ethernet addresses and the VLAN tag of the first that it saw. 20 of 20 packets of red's were delivered to blue.
With either tenant in another prefix none is, nor with the addresses alone.

**Class.** leak, by a faulty appliance.

**Cause.** Red's packet with blue's addresses and tag is the very frame that a sound appliance gives back for blue, on the same port. No check can tell them apart.

**Open.** Only a pair of ports for each tenant would stop it. Keep such tenants to the waypoint's filter, where the packet's mark says whose it is.

A keyed hash of the packet in its addresses would not help, since both tenants can send the same packet. A mark inside the IP packet would change what the appliance judges.
Refusing tenants whose prefixes overlap would stop those that [work at a sound appliance](appliance-mixes-overlapping-tenants.md), and private prefixes are the usual case.

**Test.** The case `ovs/appliance-swaps-tenants-tags`.
