# A new path lost the egress's counts

**Found by** a model, as a tester who wrote none of the code.

**How it showed.** 1,000 frames arrived between two scrapes, and the line then moved. The egress never counted them.

**Cause.** The old rule's flow was deleted with no last reading.

**Fix.** The bridge tells the agent each removed flow's last count. See [the design](../counting-each-packet-once.md).

**Test.** `TestEachPacketIsCountedOnceThroughChangesAndRestarts`, and `lab/cases/answers/repair-loses-egress-counts`.
