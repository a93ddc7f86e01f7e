# kernel-drops-tagged-frames

**Open. Found by** the author of the header (a model), on Linux 6.1 under emulation.

**How it shows.** On the kernel's datapath a line between two switches drops each frame that has a VLAN tag besides the one that names its end. Its status and a ping show nothing wrong. Nothing leaks.

**Cause.** Linux keeps a frame's outer tag beside it, and `push_eth` then fails with `EPROTO`. Removing that tag moves the next one into its place.

**Tried,** on one bridge of Open vSwitch 3.1.0 with 26 kinds of frame, six of them tagged:

| Actions | Result |
|---|---|
| `encap(nsh),encap(ethernet)`, as Cairn has | The six are lost, and the other 20 come unchanged. |
| A spare tag, which moves the customer's into the frame; `encap(nsh)`; `pop_vlan`; `encap(ethernet)` | All 26 are lost. Open vSwitch forgets a packet's tags at `encap`, and gives the kernel no `pop_vlan`. |
| The same, with `pop_vlan` in a `clone`, and an MPLS header put on and taken off to make the packet pass again | `ovs-vswitchd` died. I (a model) did not look for which action kills it. |

Hiding the tag's EtherType cannot be done in OpenFlow: no action writes it, and the tag is not in the frame.

**Left,** on paper only:

- Carry the tag in the header. OpenFlow cannot see its type or its drop-eligible bit, so `0x88a8` would come back as `0x8100`. A second tag would still be lost.
- Rewrite the type with `tc` before the bridge, and back after it. That takes a veth pair for each tenant's port, an escape for customers who send the stand-in type, and the same at a far end in user space.

**Test.** `TestALineCarriesACustomersTagOnTheKernelsDatapath` in lab/ovs/sold, which is expected to fail. It runs only under `lab/ovs/trial/kernel.sh`.
