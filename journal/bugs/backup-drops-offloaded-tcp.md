# backup-drops-offloaded-tcp

**Found by** a model, as a tester who wrote none of the code, on Linux 6.1 under emulation.

**How it showed.** On the kernel's datapath, 5 MB of TCP crossed a line in 0.5 s, with no loss. On its backup the ingress dropped 408 large packets, and the transfer took 5.3 s, by retransmissions.
Small packets all arrived. IPv4 and IPv6 services did the same. It lasts until the controllers move the path, so with no quorum it has no end.

It takes a backup that starts where the packets are still unsplit, as at the ingress, and a link that does not split them itself. A veth passes them on whole, which hides the bug; the case turns its TSO off. No real card was tried.

**Cause.** `pushBackup` in `internal/switches/pipeline/header.go` puts MPLS round a whole Ethernet frame, and Linux fails to split such a packet.
By its source, `mpls_gso_segment` refuses unless the bytes from the label to the inner network header are a multiple of four, and here they are 18. So [loading `mpls_gso`](mpls-gso-not-loaded.md) does not help.

**Fix.** On the kernel's datapath, the switch that puts a packet on its leg wraps it in NSH alone, which Linux splits. Any switch of the earlier release reads that as one more wrapper.
In the case, 5 MB then crossed the backup with no packet dropped, and so it did in one run with a pair of IPv4 services. A switch in transit keeps to MPLS: cards do not merge packets in NSH, and [NSH would cost it a cache entry for each service](../pipeline-header.md), which a leg's first switch has anyway.

**What stays.** A backup of more than 32 nibbles keeps its MPLS, since two wrappers would pass the links' MTU. So does one that starts in transit, after links that are all veths and have passed the packet on unsplit.

**Test.** `lab/cases/kernel/backup-drops-offloaded-tcp`, and `TestLinuxGetsNoLabelRoundAPacketThatItMayHaveToCut` in internal/switches/pipeline.

**Cost.** On the kernel's datapath a backup has two flows, and adds up to 20 bytes more at a leg's first switch.
