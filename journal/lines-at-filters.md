# Lines at filters and appliances

## The problem

Cairn owns an IP packet's Ethernet header, so a filter can trust it: the source names the port, and the destination is the ticket. A line's frame has to leave as it came, and went through the same filters with the customer's addresses and tags.
Testers took [another port's verdict](bugs/line-takes-anothers-verdict.md) that way, [hid packets](bugs/tags-hide-packet-from-filter.md), and [stopped another tenant](bugs/line-stops-others-at-appliance.md). Filters and appliances that were set up from the released manual had to go on working as they were.

The clean cure is to give the frame Cairn's header, and keep the customer's elsewhere. That takes 96 bits, and 32 more for each tag. Only the mark crosses a patch port or a veth, and it had 10 to spare. Only a tag crosses a wire, and it had none. Everything below follows from that.
Unless a figure is given, an option was weighed on paper, against the source of Open vSwitch 3.1.0.

## The port's address

| Option | Verdict |
|---|---|
| Refuse lines at filtered ports | It stops working lines at the upgrade. |
| Drop only frames from another port's address | The port's own rules would still never match. |
| Wrap the frame | The filter would see no IP. |
| Have a flow in the filter swap the address, and swap it back | The operator's `in_port` sends the frame before anything of Cairn's runs again. |
| Keep the addresses in flows, by `learn`, or in a connection's label | Exact, and needs no agent. But customers would then write state in Cairn's bridge, and each new pair of addresses would have the whole cache checked. |
| **Copy the operator's rules for the port, with the line's mark in the address's place** | Built. Only rules that name a source are copied, and in the first table only those for the line's VLAN. |

A copy can be missing, and the frame would then fall to a rule that passes the rest. So the frame is marked as waiting, and only a gate that is written in one bundle with the copies clears that. `replace-flows` deletes both, and so fails shut. `add-flow` [does not](bugs/added-rule-waits-for-agent.md).
The agent waits for the monitor's barrier before it writes, so half of the operator's bundle is never copied. If the bridge refuses a line's copies, its gate goes, and its port is reported.

Seven bits of the mark's step serve lines, under six that are set. An agent of the earlier release never gives a line such a mark, so flows that are left in a filter after going back do nothing.

## What a filter cannot read

| Option | Verdict |
|---|---|
| Drop every frame with a further tag or a label | It stops QinQ and MPLS at filters that pass everything, or that name them. |
| Take the tags off, and put them back | There is no room, and OpenFlow shows no tag's type. |
| Have Cairn's bridge decide, from what the agent has read of the filter | A reload with a dead agent would leave the old answer. |
| **Mark them as waiting, with a gate only if no rule names a type, or one passes this type** | Built. |

At the ingress filter only the rules that can apply to the line count, so another tenant's rules on packets stop nothing.
There the circuit's tag is the one that is read. Showing the customer's in its place would let it match a rule for another VLAN, so that was not built.

An appliance's rules cannot be read at all, and any tag of the customer's is the second there. Tagged frames have to pass, so the manual's recipe drops what it does not know. Only VLAN 0 is special, as every host ignores it. Removing that tag delivers the packet, judged. Dropping the frame would not.

## A bridge that learns

All frames enter the appliance by one port, so it discards any whose destination it has seen as a source, in any VLAN.

| Option | Verdict |
|---|---|
| `learning off` in the manual | Done too, but appliances exist already. |
| Send a line's way back in by the other port | Two customers with one address still collide. |
| Make every destination multicast | A snooping bridge then [drops it](bugs/querier-stops-appliance.md). |
| Fix one bit of every source at 1, and of every destination at 0 | Exact. With the multicast bit that displaces three bits, and the tag's priority already holds the line's step. |
| **XOR the source with a secret of 44 bits** | Built, as eleven look-ups of a nibble. A source meets a given destination with a chance of 2^-44. |

Three prefixes of multicast change places with unicast ones, so the bridge neither snoops them nor keeps them to itself.

**What stays.** A customer can fill a learning bridge's table. With some 2^22 addresses in it and as many frames to watch, it could also work out the secret. Both end with learning off. A host whose address starts with 06:cd, 06:cc:5e or 06:cc:c2 passes the appliance as multicast, so a querier can stop its packets.

## Reading a frame anew

After a tag has come or gone, the flows still see the old reading.

| Option | Verdict |
|---|---|
| The select group | It has the datapath pass again only while the packet has no hash, so once. |
| `debug_recirc` | My first build. The bridge refuses it outside its own tests. |
| `ct`, or NSH on and off | The first needs IP, and Linux refuses the second. |
| **`push_mpls`, `pop_mpls`** | Built. The datapath gets no action, but the bridge has it pass again, as after any last label. |

A frame with labels of its own would lose them, so it takes a select group instead, before its hash.

## Wrong guesses

- That the spare tag would [tell 802.1ad apart](bugs/802.1ad-tag-enters-vlan.md) on both datapaths. Only the run on Linux showed that it does not.
- That a check of size at the ingress would do. A frame can fit every link and not the last port, and padding escapes the check.
