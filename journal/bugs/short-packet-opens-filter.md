# short-packet-opens-filter

**Found by** a model, as a tester who wrote none of the code, on Linux 6.1 under emulation.

**How it showed.** On the kernel's datapath, a firewall dropped UDP to port 161 and passed the rest. One tenant sent one packet to that port, whose IP length was 27.
The firewall then passed 20 of 20 ordinary packets to port 161, and 20 of 20 of another tenant's. Over 10 s later it still did in one run, and no longer in another. Status and `audit` showed nothing.
With a filter that passed only port 443, one such packet to that port stopped all of the other tenant's, for the 20 s that were watched. That was run once, and is not in the case.

**Cause.** That packet ends within its UDP header, and the frame's padding has the rest. Linux reads the port all the same, and `ovs-vswitchd`, which parses the packet again, sees port 0.
So the filter judges port 0, and the verdict is cached under the kernel's key, port 161: the cache showed `udp(dst=128/0xff80)`, with an output. The entry names no tenant. It is made only while the cache has none for that port, as after 10 s of quiet or any of the agent's flushes.
By reading, it stays while it has traffic, until flows change.

The two parsers are Open vSwitch's. But `inspectFlows` in `internal/switches/pipeline/fragments.go`, which is to hand a filter only what it can judge, asks a whole datagram for a protocol alone. See [cut-short-packet-passes-filter](cut-short-packet-passes-filter.md).

**Fix.** On the kernel's datapath the agent gives a filter eight guards, in its first table and in each that a `ct` names. They drop a packet that shows no protocol, or the port 0, and read its whole mark. So what is cached is a drop, for the sender's service alone. The same had happened with an IP length beyond the frame, where the bridge sees no protocol, and one verdict was cached for all of UDP. ICMP's zeros are an echo reply, so a `ct` that commits nothing cuts ICMP to its IP length before the filter, and both parsers then agree.

Dropping such packets in Inspect was the first idea, and is not enough: a sound packet for a nearby port leaves an entry there, which takes the other on to the filter.

**What stays.** The guards drop, so losing one does not fail shut. After a reload with a dead agent the hole is open until the agent is back, as with [other derived flows](added-rule-waits-for-agent.md). A tenant's malformed packet can stop its own packets of that port or protocol while they keep the entry alive.

**Test.** `lab/cases/kernel/short-packet-opens-filter`. The trial "packets whose IP length is wrong" of `TestNothingGoesByBytesThatACustomerChooses` in lab/ovs/trial. On the kernel's datapath it fails without the guards, and without the `ct`.

**Cost.** On the kernel's datapath, a filter's cache tells apart more ports, packets for port 0 pass no filter, and ICMP loses its padding there.
