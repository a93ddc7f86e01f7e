# audit-pop-keeps-type

**Found by** the second tester of the clients and connectors (a model), by reading the fix of audit-tries-one-frame-type, and then on real bridges.

**How it showed.** An edge switch sent IP to the firewall, and all MPLS straight east. There `mpls,actions=pop_mpls:0x0800,goto_table:1` handed the packets to the flows for
the hosts. All 20 missed the firewall, and `audit` was clean with nothing unfollowed. With `mpls_label=100` in that flow it counted them.

**Cause.** If no flow names a label, audit's MPLS frame has a type and no label. A pop then removes nothing and leaves the type, so no IP flow matches. A look-up
after a pop is counted as unfollowed only for a packet that began with a label.

**Open.** `TestAuditDoubtsWhatIsUnderAnyLabel` in internal/cli/trace shows it.
