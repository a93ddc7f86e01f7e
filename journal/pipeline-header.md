# The header, and what Linux would not do with it

## The problem

The first switch writes a leg's hops into the packet. The forwarding study had shown that on Open vSwitch 3.1.0 in user space, with 128 bits of path.
Joining it to the bridge study added a tag of 48 bits and a class of 32, and nobody had tried the kernel's datapath. `lab/ovs/trial` now does, on Debian's Linux 6.1 under emulation.

## The layout

| Where | What |
|---|---|
| Source address | The link's token |
| Destination address | The mark (4 bits), entropy (3), "wraps", "on a backup", the cursor (6), and the class (32) |
| The leg's NSH header | Service and leg's index in the path and index fields. The tag, and the last 20 nibbles of the path, in the context. |
| A wrapper | Ethernet and NSH round the whole frame, with 32 more nibbles |
| A backup | Ethernet and MPLS, with 15 nibbles, and a wrapper if it is longer |

An IP packet grows by 24 bytes and a frame by 38. A backup adds 18, and each wrapper 38. The worst case, round 1,500 bytes with two tags, needs an MTU of 1,678.

## Choices

| Question | Options | Choice, and why |
|---|---|---|
| How does a header end? | Codes for "end" and "next header", as in the prototype; or a cursor that counts down | Down, like SRv6's segments left. No nibble is spent, and the tag needs no special case: the cursor starts below it. |
| A hop that follows a failed one, but in the next header | Take only the backup round the link, as the prototype did; or remove the header and read on | Read on. Otherwise the controllers would have to know where the encoding splits a path. The first two hops always share a header, since by my reading Linux refuses to remove an NSH header that the same actions added. |
| Reading a code of several nibbles | One look-up for a window of four; or one nibble at a time | One at a time. A window makes the cache tell apart the hops that follow. The prototype returned from each look-up with a register filled, and a flow at priority 0 poisoned it on a miss. With that flow lost, half a code would have named another neighbour. Now each look-up calls the next. |
| Backups in NSH alone | Less code | No. Writing an NSH field makes the cache match the old value. 5,000 services on a backup with a wrapper take 5,000 entries at the switch that adds it, and 8 with MPLS alone. |
| MPLS in MPLS for long backups, as the study proposed | 18 bytes a layer | Not built. By the source of 3.1.0, the second label lacks its bottom-of-stack bit. |
| The mark | A new one; or the old pipeline's | The old one, 7. A neighbour that has not been moved yet already drops such frames. |

## What the kernel refused

All three passed in user space on the first try, and failed on Linux.

**NSH directly in NSH, round a frame that is not IP.** Commit 3b91283d has that form, at 24 bytes a header. IP frames passed and ARP did not. As I remember the kernel's check of a second `push_nsh`, it still has the first frame's type.
So each outer header has an Ethernet header of its own. That also made a leg's wrappers and a backup's the same thing. It costs 14 bytes each, and the longest leg went from 80 nibbles to 78, which three headers always hold. With 80 the MTU would be 1,716.

**An Ethernet header before a frame that has a VLAN tag. This is not solved.** Linux keeps a frame's outer tag beside it, and `push_eth` then fails with `EPROTO`. Removing that tag moves the next one into its place.
So on the kernel's datapath, a line drops each frame that has a tag besides the one that names its circuit, wherever a leg starts. Untagged frames, and all IP services, pass. Nothing leaks.

- My wrong guess was that the tag ended up outside the new header. Commit 3b91283d adds a tag of VLAN 0 to take that place. Then no frame of a line passed at all, and the log had the real error.
- I found no order of pushes and pops that leaves the tags inside and none beside. That was on paper only.
- What is left is to remove the tags, carry them in a header, and put them back. OpenFlow shows neither a tag's type nor its drop-eligible bit, so `0x88a8` would come back as `0x8100`. The other way is a change to Linux.

**Fragments that `ct` has put together.** See [pipeline-fragments](pipeline-fragments.md).

## Sharing the load

A select group hashes each packet at its ingress, and three bits of that ride in the address, and in the mark through a filter. Hashing again at a waypoint was not needed, and would cost one of the six passes that the datapath in user space allows.
By the source, a group matches four bits of the hash, so a service with many flows can take 16 cache entries at its ingress. In user space the hash leaves out UDP's ports, so there two hosts' UDP shares one link.

The deepest case that was tried has three of those passes at one switch: a backup ends, the leg ends, and the filter uses `ct`. So a filter has four for its own actions.
