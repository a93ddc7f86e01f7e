# audit-skips-other-frames

**Found by** the tester of the clients and connectors (a model), on real bridges.

**How it showed.** An operator's flows took plain MPLS packets from a host port to another region, and all 20 missed the firewall. Other flows
sent ARP round a ring, where one request was counted 870 times in a second. `audit` gave no bypass, no loop and nothing unfollowed. It found the same flows for IP.

**Cause.** A packet with any label is taken to have entered the network earlier, even at a host port, so its bypass is thrown away. A flow for
another Ethernet type is tried only with IP packets, which cannot match it, and is not counted either.

**Fix.** A plain label at a host port counts as entering the network. Audit also sends a frame of each Ethernet type that a flow names, and ARP for a flow
that names none, and reports their loops and bypasses. A look-up after a label is popped, with no known address under it, is counted as unfollowed.

**Test.** `TestAuditSeesWhatABridgeDoes` in internal/state/trace, which fails on the code before.

**Cost.** ARP that is carried between two regions without their firewall is now a bypass. `trace` cannot send such a frame, so the finding's own steps must do.
