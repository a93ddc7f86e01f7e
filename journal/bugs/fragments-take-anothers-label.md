# fragments-take-anothers-label

**Found by** a model tester, who drew up the list of bugs in services on bridges.

**How it showed.** Behind a filter with `ct`, fragments of red's datagrams came out of blue's port.

**Cause.** The userspace datapath holds fragments, and lets some go on with a later packet's actions. The label was only on the stack, which is a part of those.

**Fix.** The source address also names the service. On return the packet is looked up anew, and dropped if the two differ. See [guards](../guards.md).

**Test.** `TestAPacketComesBackFromAFilterInItsOwnServiceOrNotAtAll` in lab/ovs, and the case `ovs/fragments-take-anothers-label`.
