# filter-loop-taken-for-drop

**Found by** a tester (a model), by reading `trace`.

**How it showed.** A filter's flow clears one bit of the destination address and sends the packet back, so the first rule takes it again. `audit` had the neighbour's fence drop it, and counted no loop.

**Cause.** Only a write of the whole address took away the label's mark.

**Fix.** A write of a part of it does too, and so does any action that cannot be read. A flow of the second sort that outputs to a link may now be called a loop where it is a black hole. It is a fault either way.

**Test.** `TestAuditNamesAFilterThatLoopsAPacket` in lab/ovs, with four ways to write the address.

**Not chosen.** First rules could refuse packets that come by a link. But an operator's own flows may bring a service its packets that way.
