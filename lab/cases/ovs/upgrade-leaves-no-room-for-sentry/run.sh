#!/bin/bash
# w runs the released agent, and has no ingress filter. Its table 0 has room for two more flows, as the changelog asks, and its agent is upgraded.
# Later that agent dies, and the tenant's port is taken out and put in again. CONTROL=1: there is room for four.
# RELEASED=FOLDER has the released programs. Right: a packet leaves by its own service's port, or not at all.
. "$(dirname "$0")/../../released.sh"
. "$(dirname "$0")/../lib.sh"; . "$LIB/probe.sh"
[ -x "$RELEASED/cairn-agent" ] || broken "RELEASED names no programs"
network "$WEST $FW $EAST" "w-fw:1 fw-e:1" "$POLICY"; hosts; customer w uplink; BIN=$RELEASED agent w; agents
flow w 'priority=1,ip,actions=output:uplink'
change --service "red,10.2.0.0/24,w,e,from_port=host,to_port=host,to_mac=$MAC"; carried
control && room=4 || room=2
vsctl w -- --id=@t create Flow_Table "flow_limit=$(($(dump w table=0 | wc -l) + room))" overflow_policy=refuse -- set Bridge br0 flow_tables=0=@t > /dev/null
end TERM agent-w; agent w; sleep 8; carried; audit
end KILL agent-w; vsctl w del-port br0 host; plug w host
probe h-w h-uplink; echo "$GOT of red's 20 packets left by the uplink"
[ "$GOT" = 0 ] || bug "$GOT packets that red's service is for left by another port"
right "none left by another port"
