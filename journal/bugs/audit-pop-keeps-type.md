# audit-pop-keeps-type

**Found by** the second tester of the clients and connectors (a model), by reading the fix of audit-tries-one-frame-type, and then on real bridges.

**How it showed.** An edge switch sent IP to the firewall, and all MPLS straight east. There `mpls,actions=pop_mpls:0x0800,goto_table:1` handed the packets to the flows for
the hosts. All 20 missed the firewall, and `audit` was clean with nothing unfollowed. With `mpls_label=100` in that flow it counted them.

**Cause.** If no flow names a label, audit's MPLS frame has a type and no label. A pop then removes nothing and leaves the type, so no IP flow matches. A look-up
after a pop is counted as unfollowed only for a packet that began with a label.

**Fix.** One rule replaces the test on how the packet began: once a label is popped from a frame with no known address, the next look-up cannot be followed.
That also covers a network that labels frames of any type, and pops them as IP. A network with such flows now has a count of unfollowed ways.

**Tests.** `TestAuditDoubtsWhatIsUnderAnyLabel` and `TestAuditDoubtsAnyFrameOnceItsLabelIsPopped` in internal/state/trace.
