#!/bin/bash
# w's table 0 is full and has no sentry when its agent starts, as after an upgrade that left no room. The agent dies, and the tenant's port is
# taken out and put in again. CONTROL=1: the table has no limit. Right: a packet leaves by its own service's port, or not at all.
. "$(dirname "$0")/../lib.sh"; . "$LIB/probe.sh"
network "$WEST $EAST" "w-e:1"; hosts; customer w uplink; agents
flow w 'priority=1,ip,actions=output:uplink'
change --service "red,10.2.0.0/24,w,e,from_port=host,to_port=host,to_mac=$MAC"; carried
end TERM agent-w; ofctl w del-flows cookie=0xca12001400000000/-1; control || fill w
agent w; sleep 5
end KILL agent-w; vsctl w del-port br0 host; plug w host; probe h-w h-uplink
[ "$GOT" = 0 ] || bug "$GOT packets that red's service is for left by another port"
right "none left by another port"
