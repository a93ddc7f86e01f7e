# audit-double-vlan

**Found by** the second tester of the clients and connectors (a model), by reading the list of harmless actions, and then on real bridges.

**How it showed.** An edge switch sent IP to the firewall or dropped it, and passed the other frames of one VLAN straight east, without their tag. Its host sent IP under two tags.
All 20 packets missed the firewall, and `audit` was clean with nothing unfollowed.

**Cause.** Audit takes `pop_vlan` and `push_vlan` to leave a frame's type as it is. But Open vSwitch reads one tag by default. So a frame with two has the type 0x8100, and is IP again
at the switch after a pop.

**Fix.** Wherever a table on the way pops a tag from frames of any type, audit also sends frames with two tags, and cannot follow them past the pop.
The converse is a push onto a packet that came with a tag, which hides it from the next switch's flows for IP. That counts as unfollowed if the next switch carries such frames anywhere.

**Considered.** Taking both actions off the harmless list is one line, but every network with VLANs would then have a count of unfollowed ways for plain IP, and the count would say nothing.

**Cost.** Audit does not read a flow's conditions on tags. So it doubts a push even in a flow that takes only untagged frames.

**Tests.** `TestAuditDoubtsWhatIsUnderTwoVLANTags` and `TestAuditDoubtsAPushOfASecondVLANTag` fail without the fix. `TestAuditTrustsAPopOfAVLANTagFromAKnownType` guards against doubting too much. All are in internal/state/trace.
