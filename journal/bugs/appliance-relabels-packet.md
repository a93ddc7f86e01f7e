# appliance-relabels-packet

**Found by** a model tester, who drew up the list of bugs in services on bridges.

**How it showed.** A faulty appliance gave red's packets blue's Ethernet addresses, and blue got them.

**Cause.** Only the stage and the family of a returned label were checked.

**Fix.** A returned packet must be for its service's prefix, unless it has met a NAT. Two services with one prefix can still be mixed up: the appliance then gives back exactly a frame that the other could have sent. See [guards](../guards.md).

**Test.** `TestAPacketComesBackFromAFilterInItsOwnServiceOrNotAtAll` in lab/ovs, and the case `ovs/appliance-relabels-packet`.
