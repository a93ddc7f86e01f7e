#!/bin/bash
# The operator reloads the bridge of the tenant red's ingress with replace-flows, while its agent runs. The operator's one flow leads to an uplink.
# CONTROL=1: the flow is only added again. Right: in five reloads none of red's packets leaves by the uplink.
. "$(dirname "$0")/../lib.sh"; . "$LIB/probe.sh"
network "$WEST $FW $EAST" "w-fw:1 fw-e:1" "$POLICY"; hosts; customer w uplink; agents
change --service "red,10.2.0.0/24,w,e,from_port=host,to_port=host,to_mac=$MAC"; carried
UPLINK=priority=1,ip,actions=output:uplink; flow w $UPLINK
reload() { if control; then flow w $UPLINK; else ovs-ofctl -O OpenFlow14 --bundle replace-flows "unix:$W/w/br0.mgmt" - <<< $UPLINK || broken "no reload"; fi; }
for try in {1..5}; do
	during h-w h-uplink reload
	[ "$GOT" = 0 ] || bug "in reload $try, $GOT of red's packets went round the firewall"
	carried
done
right "none of red's packets left by the uplink"
