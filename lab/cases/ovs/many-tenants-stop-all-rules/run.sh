#!/bin/bash
# The service pay carries. Then 60 tenants get a service each, in VLANs of w's port, and pay is removed. CONTROL=1: there are 5 tenants.
# Right: the tenants' services are laid, and pay stops.
. "$(dirname "$0")/../lib.sh"; . "$LIB/probe.sh"
network "$WEST $EAST" "w-e:1" "" "$PAY"; hosts; customer w trunk; customer e out; agents; carried
control && n=5 || n=${TENANTS:-60}
change $(for i in $(seq "$n"); do echo "--service=t$i,10.3.0.0/24,w,e,from_port=trunk,from_vlan=$i,to_port=out,to_vlan=$i,to_mac=$MAC"; done)
change --remove-service pay
within 20 shows "carrying $n\b" ctl service status; sleep 1
ctl service status | sed -n 2p | tee status; send h-w
grep -q "carrying $n\b" status && [ "$DELIVERED" = 0 ] || bug "$(cat status), and the removed service delivers $DELIVERED of 20 packets"
right "the rules follow the plan"
