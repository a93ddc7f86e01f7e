#!/bin/bash
# Red's service crosses the firewall, whose filter and ingress filter both use ct. A guest on the operator's bridge there has no service, though its packets pass ct and are handed over.
# It sends large datagrams in fragments, with the MAC addresses that stand for red's service in the filter, while red sends small packets. CONTROL=1: it uses its own addresses.
# Right: nothing of the guest's comes out of red's port.
. "$(dirname "$0")/../lib.sh"; . "$LIB/probe.sh"
network "$WEST $FW $EAST" "w-fw:1 fw-e:1" "$POLICY"; hosts; own_port fw guest; admin fw hand-over --filtered=true || broken "the hand-over is not filtered"; agents
for filter in waypoint ingress; do flow fw/cairn-$filter "priority=5,ip,actions=ct(commit,$ZONE),in_port"; done
flow fw 'in_port=guest,ip,actions=ct(commit,table=1)' table=1,actions=output:to-cairn
change --service "red,10.2.0.0/24,w,e,$ENDS"; carried; sleep 2
ticket=$(dump fw/cairn table=4 | grep -oE '06:ca(:[0-9a-f]{2}){4}' | head -1); [ -n "$ticket" ] || broken "red's service has no address in the filter"
control && addresses=060000000002060000000003 || addresses=${ticket//:/}02ca12000000
counts=$(python3 "$LIB/fragments-take-anothers-verdict/send.py" "$W/ns" h-guest "$addresses" 10) || broken "no packets were sent"
read -r red leaked <<< "$counts"; echo "red's port got $red packets of red's, and $leaked of the 410 fragments that the guest sent with $addresses"
[ "$red" -gt 0 ] || broken "the service carries nothing"
[ "$leaked" = 0 ] || bug "$leaked fragments from a port with no service were delivered to red"
right "nothing of the guest's came to red"
