# line-clears-drop-eligible

**Open in user space. Found by** a model, as a tester who wrote none of the code.

**How it shows.** A line between two whole ports delivers every frame, but with the drop-eligible bit of its outer tag clear.

**Cause.** Linux takes the outer tag off every frame before a packet socket gets it, and hands it over beside the frame. Open vSwitch puts it back with `eth_push_vlan`, which clears that bit.

**No fix is possible in Cairn's flows.** Two frames that differ only in that bit are the same bytes by the time that the bridge reads them. nftables comes after the socket, and no setting of a device keeps Linux from taking the tag off.
Refusing such lines would stop all that work, since nothing says beforehand whether a customer uses the bit.

**Test.** The case `traffic/line-clears-drop-eligible`, which is expected to fail.
