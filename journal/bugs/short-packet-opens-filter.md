# short-packet-opens-filter

**Found by** a model, as a tester who wrote none of the code, on Linux 6.1 under emulation.

**How it showed.** On the kernel's datapath, a firewall dropped UDP to port 161 and passed the rest. One tenant sent one packet to that port, whose IP length was 27.
The firewall then passed 20 of 20 ordinary packets to port 161, and 20 of 20 of another tenant's. Over 10 s later it still did in one run, and no longer in another. Status and `audit` showed nothing.
With a filter that passed only port 443, one such packet to that port stopped all of the other tenant's, for the 20 s that were watched. That was run once, and is not in the case.

**Cause.** That packet ends within its UDP header, and the frame's padding has the rest. Linux reads the port all the same, and `ovs-vswitchd`, which parses the packet again, sees port 0.
So the filter judges port 0, and the verdict is cached under the kernel's key, port 161: the cache showed `udp(dst=128/0xff80)`, with an output. The entry names no tenant. It is made only while the cache has none for that port, as after 10 s of quiet or any of the agent's flushes.
By reading, it stays while it has traffic, until flows change.

The two parsers are Open vSwitch's. But `inspectFlows` in `internal/switches/pipeline/fragments.go`, which is to hand a filter only what it can judge, asks a whole datagram for a protocol alone. See [cut-short-packet-passes-filter](cut-short-packet-passes-filter.md).

**Open.** I would have Inspect drop whole TCP, UDP and SCTP packets that show port 0, as it does first fragments. The cache would then hold that drop under the true port, so the entry must be the sender's alone.
ICMP needs thought, since its zeros are a valid echo reply. A cache of the filter's that matches the tenant's zone would at least spare the others.

**Test.** `lab/cases/kernel/short-packet-opens-filter`.
