# filter-stops-seeing-fragments-ports

**Found by** a tester (a model), with packets.

**How it showed.** A waypoint's filter drops UDP port 23 and passes the rest. After `ovs-ofctl set-frags cairn-waypoint normal`, a datagram in fragments for that port arrives.
With a live agent, 4 of 400 first fragments at 100 a second passed, in one try. With a dead agent the datagram reached its socket. A controller that connects to the filter's bridge may send the same setting.

**Cause.** In that mode the filter sees the port 0 in every fragment. Open vSwitch tells nobody of the change, so the agent can only set `nx-match` again each second.

**Fix.** The setting changes nothing but look-ups in the filter's own bridge, so only a flow there can tell. The agent keeps nine, and Cairn's bridge takes back no first fragment that one of them has not marked.
[pipeline-fragments](../pipeline-fragments.md#a-filter-that-hides-the-ports) has the design, its price and the other options.

**A relative.** The same setting hides the type of ICMP, so an echo in fragments passed a rule against echoes. That is closed too.

**Test.** `lab/cases/ovs/filter-stops-seeing-fragments-ports`, and `TestFeatures/fragments` in lab/ovs/trial.
