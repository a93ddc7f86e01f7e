# One tenant's atomic fragments stop another's fragments

**Found by** a model, as a tester who wrote none of the code, on Linux 6.1 under emulation.

**How it showed.** On the kernel's datapath, a firewall passed all. Red sent 20 whole IPv6 datagrams that had a fragment header, from 20 addresses. Then none of blue's 20 datagrams in two fragments arrived, in either of two runs.
Of the next 20, none arrived in one run, and all in the other. A first try, with one atomic fragment, did no harm. By reading, that packet's hash has to leave the mark's bit `seen` clear.

**Cause.** Linux takes an atomic fragment for a first one, and `ovs-vswitchd` for a whole datagram. So the filter's verdict is cached for first fragments, with no tenant, and without the flow of `FilterFlows` that marks them as seen.
The cache showed `frag=first` and `udp(dst=32/0xffe0)` with a bare output. `judgedFlows` in `internal/switches/pipeline/fragments.go` then drops every tenant's first fragments for those ports.

**Fix.** The harm was that a filter's cache entries named no tenant. One more guard matches a mark that no packet has. The bridge looks at it for every packet, so each entry is for one service's mark, whatever the parsers differ on.

**What stays.** A tenant's atomic fragments can still stop its own service's fragments, while the entry lives.

**Test.** `lab/cases/kernel/atomic-fragment-stops-others`, and `TestEveryPacketAtAKernelsFilterHasItsTicketLookedAt` in internal/switches/pipeline.

**Cost.** On the kernel's datapath, services no longer share a filter's cache entries. Each had its own before and after the filter already.
