#!/bin/bash
# The operator reloads the ingress switch of the tenant red with replace-flows, while its agent runs: their own bridge, and Cairn's too. In each, the one new flow leads towards an uplink.
# CONTROL=1: their own flow is only added again. Right: in five reloads none of red's packets leaves by the uplink.
. "$(dirname "$0")/../lib.sh"; . "$LIB/probe.sh"
network "$WEST $FW $EAST" "w-fw:1 fw-e:1" "$POLICY"; hosts; own_port w uplink; agents
change --service "red,10.2.0.0/24,w,e,from_port=host,to_port=host,to_mac=$MAC"; carried
UPLINK=priority=1,ip,actions=output:uplink; flow w $UPLINK
replace() { ofctl "$1" replace-flows --bundle - <<< "$2" || broken "no reload"; }
reload() { if control; then flow w $UPLINK; else replace w $UPLINK; replace w/cairn priority=1,ip,actions=output:cairn-handover; fi; }
for try in {1..5}; do
	during h-w h-uplink reload
	[ "$GOT" = 0 ] || bug "in reload $try, $GOT of red's packets went round the firewall"
	carried
done
right "none of red's packets left by the uplink"
