#!/bin/bash
# A tenant's service goes through the firewall. Its first switch reboots, and the operator puts back a default route before the agent starts.
# CONTROL=1: the agent starts first. Right: the service's packets pass the firewall, or are dropped.
. "$(dirname "$0")/../lib.sh"; . "$LIB/probe.sh"
network "$WEST $FW $EAST" "w-fw:1 fw-e:1" "$POLICY"; hosts; own_port w uplink; agents
change --service "red,10.2.0.0/24,w,e,from_port=host,to_port=host,to_mac=$MAC"; carried
end KILL agent-w vswitchd-w; rm w/state; vswitchd w
! control || { agent w; carried; }
flow w 'priority=1,ip,actions=output:uplink'; sleep 1; probe h-w h-uplink
[ "$GOT" = 0 ] || bug "$GOT packets that the service is for left by another port, with no firewall"
agents; carried
right "none left by another port"
