# second-tag-survives-local-service

**Found by** the seeded trial in `lab/ovs/storm`, before any release. The old pipeline had had [the same bug](../tenants.md).

**How it showed.** With `vlan-limit=2`, a service that starts and ends at one switch delivered a frame with the tags 500 and 100 in VLAN 100, which was another tenant's.

**Cause.** The datapath's entry for a frame with one tag also takes a frame with two, and pops one. On a link that did no harm, since the whole Ethernet header goes.

**Fix.** A first rule that also delivers or filters takes the header off and makes a new one. That needs no recirculation, which the old fix did. Its test also passed once on the kernel's datapath, under emulation. A line within one switch would still need a cure, as it keeps its header.

**Test.** `TestASecondTagDoesNotOutlastAServiceWithinOneSwitch`. Its first form passed without the fix: it sent the frame until it came, and a sweep of the cache let it. Now it fails without.
