# kernel-drops-tagged-frames

**Found by** the author of the header (a model), on Linux 6.1 under emulation.

**How it showed.** On the kernel's datapath a line between two switches dropped each frame that had a VLAN tag besides the one that names its end. Its status and a ping showed nothing wrong. Nothing leaked.

**Cause.** Linux keeps a frame's outer tag beside it, and `push_eth` then fails with `EPROTO`. Removing that tag moves the next one into its place.

**Tried,** on one bridge of Open vSwitch 3.1.0 with 26 kinds of frame, six of them tagged:

| Actions | Result |
|---|---|
| `encap(nsh),encap(ethernet)`, as Cairn has | The six are lost, and the other 20 come unchanged. |
| A spare tag, which moves the customer's into the frame; `encap(nsh)`; `pop_vlan`; `encap(ethernet)` | All 26 are lost. Open vSwitch forgets a packet's tags at `encap`, and gives the kernel no `pop_vlan`. |
| The same, with `pop_vlan` in a `clone`, and an MPLS header put on and taken off to make the packet pass again | `ovs-vswitchd` died. I (a model) did not look for which action kills it. |

Hiding the tag's EtherType cannot be done in OpenFlow: no action writes it, and the tag is not in the frame.

**Fix.** The second and third rows, with three changes. All were found by reading Open vSwitch's source and from memory of the kernel's.

- A `push_vlan` straight after `encap(nsh)` is taken for a part of the new header, and never reaches the datapath. The `pop_vlan` after it does.
- Linux refuses `pop_vlan` with no Ethernet header, but checks a branch's actions against the packet as it came. So the pop is in the branches of a `check_pkt_larger`.
- The Ethernet header then needs another pass, which [a label that comes and goes](../lines-at-filters.md#reading-a-frame-anew) gives. That has to be in a flow of its own, or the bridge calls it inconsistent.

Links carry the same bytes as from user space, with any number and type of tags. Only tagged frames take this way, since it leans on how Linux 6.1 checks a branch: a kernel that refused it would drop what was dropped before, and no more. With `vlan-limit=2` the spare tag would [push another out](line-loses-third-tag.md), so there such frames are still dropped.

**Test.** `TestALineCarriesACustomersTagOnTheKernelsDatapath` in lab/ovs/sold, and the tests of lab/ovs/trial, under `lab/ovs/trial/kernel.sh`.

**Cost.** On the kernel's datapath each leg of a line starts with three more flows, and a tagged frame takes one more pass there.
