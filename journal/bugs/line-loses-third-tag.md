# line-loses-third-tag

**Open. Found by** a tester (a model), in the second run of `lab/ovs/storm` with Ethernet lines in it: `-lines -seed 43002`, which then still sent three tags.

**How it shows.** The operator has set Open vSwitch's `other_config:vlan-limit=2`, which is not the default. A line that ends at a VLAN then removes the inner one of a customer's two tags:
a frame that came in with the tags 7, 5 and 6 leaves with 70 and 5. It leaves by the right port and VLAN, so no other tenant gets it. Its status does not show it.

**Cause,** inferred from the result and not from Open vSwitch's code. It keeps at most two tags of a flow. With that setting it has read both of the customer's, so `push_vlan` pushes the inner one out, and the frame is rewritten to match.
With the default it reads one, and takes the second for payload. A waypoint with an appliance adds a tag too, and should do the same. That was not tried.

**Not fixed.** The source of 3.1.0 bears the cause out: the datapath gets the difference between two lists of at most two tags, so no actions can add a tag to a frame whose two have been read.

| Option | Objection |
|---|---|
| The agent sets `vlan-limit=1`, or refuses 2 | The setting is the whole daemon's, and the operator's own bridges may need it. |
| Keep the ingress's tag in the frame, and rewrite its number at the egress | It changes what links carry, which an egress of the earlier release would not know, and does nothing for an appliance. |
| Drop frames with two tags at such an egress | It loses what it now alters, and OpenFlow cannot match a second tag without removing the first. |

**Test.** `TestALineKeepsTwoInnerTagsOnABridgeThatReadsTwo` in lab/ovs/sold, which is expected to fail. The tests of lines had such a frame, but only under the default.
