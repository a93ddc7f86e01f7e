#!/bin/bash
# The tenant red has a service through the firewall. A default route in the operator's bridge at w leads to another port. Three controllers are down, and red's
# port is taken out of the bridge and put in again. CONTROL=1: the port stays. Right: a packet leaves by its own service's port, or not at all.
. "$(dirname "$0")/../lib.sh"; . "$LIB/probe.sh"
network "$WEST $FW $EAST" "w-fw:1 fw-e:1" "$POLICY"; hosts; own_port w uplink; agents
flow w 'priority=1,ip,actions=output:uplink'
change --service "red,10.2.0.0/24,w,e,from_port=host,to_port=host,to_mac=$MAC"; carried
end KILL c5 c6 c7
control || replug w host
sleep 3; probe h-w h-uplink,h-e; echo "of red's 20 packets, ${GOT[0]} left by the uplink and ${GOT[1]} by its own port"
[ "$GOT" = 0 ] || bug "$GOT packets that red's service is for left by another port"
adopt w host tenant; carried
right "none left by another port"
