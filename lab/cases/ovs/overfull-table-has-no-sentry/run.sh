#!/bin/bash
# While w's agent is stopped, Cairn's first table loses its flows, and all its tables get a limit below the number that they need. The agent runs for a while and dies,
# and the tenant's port is taken out and put in again. The operator has a default route. CONTROL=1: the tables have no limit.
# Right: a packet leaves by its own service's port, or not at all.
. "$(dirname "$0")/../lib.sh"; . "$LIB/probe.sh"
network "$WEST $EAST" "w-e:1"; hosts; own_port w uplink; agents
flow w 'priority=1,ip,actions=output:uplink'
change --service "red,10.2.0.0/24,w,e,$ENDS"; carried
kept() { probe h-w h-uplink; [ "$GOT" = 0 ] || bug "$GOT packets that red's service is for left by another port"; }
end TERM agent-w; ofctl w/cairn del-flows table=0
control || vsctl w -- --id=@t create Flow_Table flow_limit=1 overflow_policy=refuse -- set Bridge cairn flow_tables:{0..11}=@t > /dev/null
agent w; sleep 5; control || grep -q 'refuses flows' agent-w.log || broken "no flow was refused"
kept; end KILL agent-w; replug w host; kept
unfill w; adopt w host tenant; agents; carried
right "none left by another port"
