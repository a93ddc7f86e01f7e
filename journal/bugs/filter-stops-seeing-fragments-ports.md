# filter-stops-seeing-fragments-ports

Open.

**Found by** a tester (a model), with packets.

**How it shows.** A waypoint's filter drops UDP port 23 and passes the rest. After `ovs-ofctl set-frags cairn-waypoint normal`, a datagram in fragments for that port arrives.
With a live agent, 4 of 400 first fragments at 100 a second passed, in one try. With a dead agent the datagram reached its socket. A controller that connects to the filter's bridge may send the same setting.

**Cause.** In that mode the filter sees the port 0 in every fragment. Open vSwitch tells nobody of the change, so the agent can only set `nx-match` again each second.

**Why it is open.** The setting belongs to the filter's bridge, and Cairn's flows cannot match on it. Passing no fragment would close it, at the cost of all large datagrams. A filter that passes only what it names drops the first fragment, and is safe.

**Test.** `lab/cases/ovs/filter-stops-seeing-fragments-ports`.
