# table-1-delivery-loops

**Found by** a model tester, who drew up the list of bugs in services on bridges.

**How it showed.** A customer's LAN flooded a delivered frame back to the first switch, and it looped without end.

**Cause.** Only a last rule that named a port cleared tags and marked the frame.

**Fix.** Every delivery ends with one step, `departure`, which gives the frame the source address that all fences drop.

**Test.** `TestAPacketComesToTheFilterAndToDeliveryWithNoTagAndIsMarkedThere` in lab/ovs, and the case `ovs/table-1-delivery-loops`.
