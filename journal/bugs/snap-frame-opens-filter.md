# One frame of a line opens a firewall for every tenant

**Found by** a model, as a tester who wrote none of the code, on Linux 6.1 under emulation.

**How it showed.** On the kernel's datapath, a firewall dropped one UDP port and passed the rest. A line's customer sent one frame of 802.2, whose SNAP header named IPv4 and had the control byte 0.
The firewall then passed 20 of 20 of that customer's forbidden packets, and 20 of 20 of another tenant's, be that a line or an IP service. It passed all 150 of the next 15 s too.

**Cause.** Linux does not look at the control byte, and reads an IPv4 packet. `ovs-vswitchd` asks for 3, and sees a frame with no type. So the filter's verdict on such a frame is cached under the kernel's key: the cache showed `eth_type(0x0800)` with an output, and no field of IP and no tenant.
The guards of [short-packet-opens-filter](short-packet-opens-filter.md) are only for what `ovs-vswitchd` takes for IP. The case first waits until the cache has no entry for IPv4 at the filter. By reading, it is enough that none matches the frame.

By reading, a filter that passes only what it names would cache a drop for all IPv4 instead, and the same holds for IPv6 and at the ingress filter. There an IP service's tenant should be able to do it too, once a sound packet has left an entry that leads to the filter.

**Fix.** nftables drops such a frame on the cable to each filter, before the datapath reads it, behind no tag, one or two. That needs no agent, and outlasts a reload of the filter.
And every verdict of a filter is now [cached for one service](atomic-fragment-stops-others.md), whatever else the two parsers differ on.

| Option | Why not |
|---|---|
| A guard that drops frames with no type | The daemon sees spanning tree and IS-IS as just the same, and lines must carry them. |
| Drop the frame in Cairn's bridge | Its cache takes the frame for IPv4 too. |

**What failed.** The first rules compared `meta protocol` with the type of a second tag. They worked, but `nft list ruleset` then aborted on an assertion. A range of one value does the same, and lists.

**Test.** `lab/cases/kernel/snap-frame-opens-filter`, and `TestTheTablesAreKeepingMisreadFramesFromAFilter` in agent/internal/layout, on the kernel's datapath.

**Cost.** 15 rules of nftables for each frame that goes to a filter, on the kernel's datapath. That was not timed.
