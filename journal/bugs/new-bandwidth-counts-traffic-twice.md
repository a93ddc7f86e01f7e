# A new bandwidth billed all past traffic again

**Found by** a model, as a tester who wrote none of the code.

**How it showed.** A line had carried 200 frames. It was given a bandwidth, and its ingress counted 400. A port's new filter did the same.

**Cause.** The last reading was kept by the rule's whole shape, but the bridge keeps a count by the flow's key.

**Fix.** The last reading is kept by the flow's key. See [the design](../counting-each-packet-once.md).

**Test.** `TestEachPacketIsCountedOnceThroughChangesAndRestarts`, and `lab/cases/answers/new-bandwidth-counts-traffic-twice`.
