# audit-double-vlan

**Found by** the second tester of the clients and connectors (a model), by reading the list of harmless actions, and then on real bridges.

**How it showed.** An edge switch sent IP to the firewall or dropped it, and passed the other frames of one VLAN straight east, without their tag. Its host sent IP under two tags.
All 20 packets missed the firewall, and `audit` was clean with nothing unfollowed.

**Cause.** Audit takes `pop_vlan` and `push_vlan` to leave a frame's type as it is. But Open vSwitch reads one tag by default. So a frame with two has the type 0x8100, and is IP again
at the switch after a pop.

**Open.** `TestAuditDoubtsWhatIsUnderTwoVLANTags` in internal/cli/trace shows it.
