# A short fragment lets a tenant's pings past a firewall

**Found by** a model, as a tester who wrote none of the code, on Linux 6.1 under emulation. [short-packet-opens-filter](short-packet-opens-filter.md) suspects it by reading.

**How it showed.** On the kernel's datapath, a firewall dropped ICMP's echo requests and passed the rest. A tenant sent one first fragment of a request, with the IP length 24. Then 20 of 20 sound requests, each in two fragments, arrived whole.

**Cause.** Linux reads the type 8 beyond the IP length, and `ovs-vswitchd` reads 0, an echo reply. The filter passes that, `judgedFlows` takes it back unseen, and both verdicts are cached under the type 8.
`protocolFlows` in `internal/switches/pipeline/fragments.go` trims only a whole datagram, and no guard is for ICMP.

The filter's entry, `frag=first` with `icmp(type=8/0xf8)`, names no tenant. By reading, it keeps other tenants' fragmented requests from being marked as seen, so they are dropped even where they are allowed.

**Fix.** nftables drops such a fragment before the filter, as it does [a wrong SNAP header](snap-frame-opens-filter.md). A guard could only have dropped every fragmented echo reply.

**Test.** `lab/cases/kernel/short-fragment-opens-filter`, and `TestTheTablesAreKeepingMisreadFramesFromAFilter` in agent/internal/layout, on the kernel's datapath.

**Cost.** A first fragment of ICMP that has IP options, and fewer than 68 bytes, passes no filter there.
