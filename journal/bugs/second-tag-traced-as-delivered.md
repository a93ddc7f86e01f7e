# `trace` calls a packet delivered that a second tag has hidden

**Found by** the first run of the [comparison with real packets](../tracing-across-bridges.md#against-real-packets), in its fourth round.

**How it showed.** A packet came in VLAN 5, and an operator's flow pushed VLAN 7 on it. `trace --vlan 5` followed it through the next switches' flows for IP, and said "delivered". No packet arrived.

**Cause.** A bridge reads one tag, so a frame with two has the type `0x8100`, and no flow for IP takes it. Only `audit` knew that, and only as a doubt, since its packets have no known tag.

**Fix.** A way counts the tags that it is known to have put on a tagged frame. Wherever the frame is parsed again, which is at the next switch, after a `ct` and in Cairn's bridge, any such tag hides its type.

**Tests.** `TestASecondTagHidesAPacketFromTheNextSwitch`, and `TestATraceAgreesWithRealPackets`.
