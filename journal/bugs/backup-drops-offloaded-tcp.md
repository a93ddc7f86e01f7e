# backup-drops-offloaded-tcp

**Found by** a model, as a tester who wrote none of the code, on Linux 6.1 under emulation.

**How it showed.** On the kernel's datapath, 5 MB of TCP crossed a line in 0.5 s, with no loss. On its backup the ingress dropped 408 large packets, and the transfer took 5.3 s, by retransmissions.
Small packets all arrived. IPv4 and IPv6 services did the same. It lasts until the controllers move the path, so with no quorum it has no end.

It takes a backup that starts where the packets are still unsplit, as at the ingress, and a link that does not split them itself. A veth passes them on whole, which hides the bug; the case turns its TSO off. No real card was tried.

**Cause.** `pushBackup` in `internal/switches/pipeline/header.go` puts MPLS round a whole Ethernet frame, and Linux fails to split such a packet.
By its source, `mpls_gso_segment` refuses unless the bytes from the label to the inner network header are a multiple of four, and here they are 18. So [loading `mpls_gso`](mpls-gso-not-loaded.md) does not help.

**Open.** I would try backups in NSH alone on the kernel's datapath, since Linux does split a line's NSH round a frame. Until then the manual should say to turn off GRO on tenants' ports, and TSO in guests.

**Test.** `lab/cases/kernel/backup-drops-offloaded-tcp`.
