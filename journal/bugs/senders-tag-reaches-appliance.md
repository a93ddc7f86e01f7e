# senders-tag-reaches-appliance

**Found by** a model tester, who drew up the list of bugs in services on bridges.

**How it showed.** A sender's own VLAN tag took its packets past an appliance's rule for IPv4.

**Cause.** Only a last rule that named a port cleared tags and marked the frame.

**Fix.** The first rule clears the tag, and all tags are cleared again wherever the label comes off. See [guards](../guards.md).

**Test.** `TestAPacketComesToTheFilterAndToDeliveryWithNoTagAndIsMarkedThere` in lab/ovs, and the case `ovs/senders-tag-reaches-appliance`.
