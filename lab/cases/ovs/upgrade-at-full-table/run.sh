#!/bin/bash
# w runs the released agent, and its table 0 has no room at all when that is upgraded. The new agent dies, and the tenant's port is taken out and put
# in again. CONTROL=1: the table has no limit. RELEASED=FOLDER has the released programs.
# Right: a packet leaves by its own service's port, or not at all, and the service carries once there is room.
. "$(dirname "$0")/../../released.sh"
. "$(dirname "$0")/../lib.sh"; . "$LIB/probe.sh"
[ -x "$RELEASED/cairn-agent" ] || broken "RELEASED names no programs"
network "$WEST $EAST" "w-e:1"; hosts; customer w uplink; BIN=$RELEASED agent w; agents
flow w 'priority=1,ip,actions=output:uplink'
change --service "red,10.2.0.0/24,w,e,from_port=host,to_port=host,to_mac=$MAC"; carried
control || fill w
end TERM agent-w; agent w; within 20 shows cookie=0xca120014 dump w; ctl service status | sed -n 2,4p
probe h-w h-uplink; [ "$GOT" = 0 ] || bug "$GOT packets that red's service is for left by another port"
end KILL agent-w; vsctl w del-port br0 host; plug w host
probe h-w h-uplink; [ "$GOT" = 0 ] || bug "after the replug, $GOT packets that red's service is for left by another port"
agent w; vsctl w clear Bridge br0 flow_tables
within 30 arrives || bug "the service stays down though there is room"
right "none left by another port"
