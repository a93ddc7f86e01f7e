# The manual's stateful filter drops the replies to a fragmented request

**Found by** a model tester of the fixes, at 0effc1ae, which caused it. The case is in `ovs`.

**How it showed.** The firewall has the three flows of "Tracking connections", and one that passes `ip_frag=yes`, as that section now advises. The trusted host sent 10 UDP requests of 2,900 bytes, as IKE, RADIUS and SIP can. All arrived, and none of the 3-byte replies did.
It showed in 2 of 2 runs. All replies arrived in 2 of 2 controls with 1,000 bytes. They also did for the large requests with the commit before, and with 13b75d06, once each.

**Promise.** The manual's filter lets answers to the trusted side's connections through, and fragments that are needed can be passed with `ip_frag=yes`.

**Class.** drop.

**Cause.** `stopHoldingFragments` (agent/ovs/fragments.go) turns reassembly off, so `ct(commit)` makes no connection of a fragment. The reply is whole and not `+est`, so no flow about fragments can pass it.

**Open.** The [fix that caused it](../fragments.md) stays, since fragments at another tenant's port are worse. Cairn's own flows cannot see what `ct` made of a packet unless the filter names a table, and no setting of the datapath's reassembly stops the leak.

**Test.** `lab/cases/ovs/fragmented-request-gets-no-reply`.
