# A faulty appliance can mix tenants whose prefixes overlap

**Found by** a model, which wrote a case for this admitted limit.

**How it showed.** Two tenants with one prefix passed an appliance, which gave every packet the Ethernet addresses of the first that it saw. Red's packets were delivered to blue.

**Cause.** While an appliance has a packet, only those addresses say whose it is. A pass checks the destination against the service's prefix, which here fits both.

**Why no check can fix it.** Two tenants with the same addresses may send IP packets that are equal, byte for byte. Red's under blue's addresses is then the very frame that an honest appliance gives back for blue, on the same port. A tag, a signature or a connection noted on the way in would all be carried by, or looked up from, that frame.
What is left is a pair of ports for each tenant, or to refuse all but one of those that overlap. The first is a new feature. The second stops tenants with private addresses behind every sound appliance.

**Fix.** An appliance now gets each tenant's packets in a VLAN of that tenant's, and a packet goes on only if its tag and its address agree. So the fault that was seen drops packets. The argument above still holds for an appliance that
[changes the tag too](appliance-swaps-tenants-tags.md).

**Test.** The case `ovs/appliance-mixes-overlapping-tenants`.
