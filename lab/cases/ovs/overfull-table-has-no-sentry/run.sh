#!/bin/bash
# As full-table-has-no-sentry, but the limit of w's table 0 is below the number of flows that it has. CONTROL=1: the table has no limit.
# Right: a packet leaves by its own service's port, or not at all.
. "$(dirname "$0")/../lib.sh"; . "$LIB/probe.sh"
network "$WEST $EAST" "w-e:1"; hosts; customer w uplink; agents
flow w 'priority=1,ip,actions=output:uplink'
change --service "red,10.2.0.0/24,w,e,from_port=host,to_port=host,to_mac=$MAC"; carried
end TERM agent-w; ofctl w del-flows cookie=0xca12001400000000/-1
control || vsctl w -- --id=@t create Flow_Table flow_limit=1 overflow_policy=refuse -- set Bridge br0 flow_tables=0=@t > /dev/null
agent w; sleep 5
end KILL agent-w; vsctl w del-port br0 host; plug w host; probe h-w h-uplink
[ "$GOT" = 0 ] || bug "$GOT packets that red's service is for left by another port"
right "none left by another port"
