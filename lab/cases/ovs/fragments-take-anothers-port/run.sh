#!/bin/bash
# The tenants red and blue come to w by ports of their own. Blue also has a service for red's VLAN and prefix, at its own port. The ingress filter sends
# each packet through ct. Blue sends small packets, and red sends large datagrams in fragments. CONTROL=1: the filter has no ct.
# Right: nothing of red's comes out of blue's port.
. "$(dirname "$0")/../lib.sh"; . "$LIB/probe.sh"
network "$WEST $EAST" "w-e:1"; host w 10.1.0.2 --filtered; host e 10.2.0.2; customer e blue; customer w in --filtered; agents
control && flow w/cairn-ingress priority=10,ip,actions=in_port || flow w/cairn-ingress "priority=10,ip,actions=ct(commit,$ZONE,table=1)" table=1,actions=in_port
change --service "red,10.2.0.0/24,w,e,from_port=host,from_vlan=100,to_port=host,to_mac=$MAC" \
	--service "blue,10.3.0.0/24,w,e,from_port=in,from_vlan=200,to_port=blue,to_mac=$MAC" --service "blue2,10.2.0.0/24,w,e,from_port=in,from_vlan=100,to_port=blue,to_mac=$MAC"
carrying 3
for round in 1 2; do
	sleep 2; counts=$(python3 "$LIB/fragments-take-anothers-label/send.py" "$W/ns" h-in) || broken "no packets were sent"
	read -r red blue leaked <<< "$counts"
	echo "red's port got $red of red's 410 fragments; blue's got $blue packets of blue's, and $leaked fragments of red's"
	[ "$red" -gt 0 ] && [ "$blue" -gt 0 ] || broken "a service carries nothing"
	total=$((total + leaked))
	control || flow w/cairn-ingress "priority=10,ip,actions=ct(commit,$ZONE),in_port"
done
[ $total = 0 ] || bug "$total fragments of red's were delivered to blue"
right "nothing of red's came to blue"
