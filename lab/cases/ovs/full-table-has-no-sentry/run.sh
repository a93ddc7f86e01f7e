#!/bin/bash
# w's tables are full, and lack the flows that claim a tenant's packets, when its agent starts. The agent dies, and the tenant's port is
# taken out and put in again. CONTROL=1: the tables have no limit. Right: a packet leaves by its own service's port, or not at all.
. "$(dirname "$0")/../lib.sh"; . "$LIB/probe.sh"
network "$WEST $EAST" "w-e:1"; hosts; own_port w uplink; own_port w lan; agents
flow w 'priority=1,ip,actions=output:uplink'
change --service "red,10.2.0.0/24,w,e,$ENDS"; carried
reaches h-lan h-uplink || broken "the operator's flow forwards nothing"
end TERM agent-w; ofctl w/cairn del-flows table=2; control || fill w
agent w; sleep 5
! reaches h-w h-uplink || bug "$GOT packets that have no claim left by another port"
end KILL agent-w; replug w host; probe h-w h-uplink
[ "$GOT" = 0 ] || bug "$GOT packets that red's service is for left by another port"
right "none left by another port"
