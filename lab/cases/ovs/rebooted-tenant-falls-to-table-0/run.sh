#!/bin/bash
# A tenant's service goes through the firewall. Three controllers are down, and its first switch reboots: the agent and ovs-vswitchd both start anew.
# The operator puts back a default route in their own bridge. CONTROL=1: nothing restarts. Right: the service's packets pass the firewall, or are dropped.
. "$(dirname "$0")/../lib.sh"; . "$LIB/probe.sh"
network "$WEST $FW $EAST" "w-fw:1 fw-e:1" "$POLICY"; hosts; own_port w uplink; agents
change --service "red,10.2.0.0/24,w,e,from_port=host,to_port=host,to_mac=$MAC"; carried
end KILL c5 c6 c7
control || { end KILL agent-w vswitchd-w; rm w/state; vswitchd w; agent w; }
flow w 'priority=1,ip,actions=output:uplink'
sleep 3; probe h-w h-uplink,h-e; echo "of the service's 20 packets, ${GOT[0]} left by the uplink and ${GOT[1]} by its own port"
[ "$GOT" = 0 ] || bug "$GOT packets that the service is for left by another port, with no firewall"
controllers c5 c6 c7; agents; carried
right "none left by another port"
