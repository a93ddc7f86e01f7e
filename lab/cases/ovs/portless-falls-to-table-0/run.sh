#!/bin/bash
# A service with no first port goes through the firewall. Three controllers are down, and ovs-vswitchd of its first switch restarts.
# The operator puts back their flows: the hand-over, and a default route. CONTROL=1: nothing restarts. Right: the service's packets pass the firewall, or are dropped.
. "$(dirname "$0")/../lib.sh"; . "$LIB/probe.sh"
network "$WEST $FW $EAST" "w-fw:1 fw-e:1" "$POLICY"; own_host w 10.1.0.2; host e 10.2.0.2; own_port w uplink; agents
change --service "red,10.2.0.0/24,w,e,to_port=host,to_mac=$MAC"; carried
end KILL c5 c6 c7
control || { end TERM vswitchd-w; vswitchd w; }
deliver w; flow w 'priority=1,ip,actions=output:uplink'
sleep 3; probe h-w h-uplink,h-e; echo "of the service's 20 packets, ${GOT[0]} left by the uplink and ${GOT[1]} by its own port"
[ "$GOT" = 0 ] || bug "$GOT packets that the service is for left by another port, with no firewall"
shows 'n_packets=[1-9].*output:"?to-cairn' ofctl w dump-flows --names || broken "nothing was handed over"
controllers c5 c6 c7; agents; carried; [ "$BYPASSED" = 0 ] || bug "$BYPASSED packets went round the firewall"
right "none left by another port"
