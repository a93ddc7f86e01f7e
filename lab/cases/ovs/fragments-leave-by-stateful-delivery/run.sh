#!/bin/bash
# Red's service crosses the firewall to e. Blue's ends at the firewall's switch, whose operator's bridge delivers it and notes its connections with ct. The filter is the
# manual's stateful one. Blue sends small packets, and red sends large datagrams in fragments. CONTROL=1: the delivery has no ct.
# Right: nothing of red's comes out of blue's port.
. "$(dirname "$0")/../lib.sh"; . "$LIB/probe.sh"
network "$WEST $FW $EAST" "w-fw:1 fw-e:1" "$POLICY"; hosts; own_port fw blue; agents
control || track='ct(commit,zone=7),'
flow fw/cairn-waypoint "priority=5,ip,actions=ct(commit,$ZONE),in_port"
flow fw "in_port=to-cairn,ip,nw_dst=10.3.0.0/24,actions=${track}set_field:$MAC->eth_dst,output:blue"
change --service "red,10.2.0.0/24,w,e,from_port=host,from_vlan=100,to_port=host,to_mac=$MAC" --service "blue,10.3.0.0/24,w,fw,from_port=host,from_vlan=200"
carrying 2; sleep 2
counts=$(python3 "$LIB/fragments-take-anothers-label/send.py" "$W/ns") || broken "no packets were sent"
read -r red blue leaked <<< "$counts"
echo "red's port got $red of red's 410 fragments; blue's got $blue packets of blue's, and $leaked fragments of red's"
[ "$red" -gt 0 ] && [ "$blue" -gt 0 ] || broken "a service carries nothing"
[ "$leaked" = 0 ] || bug "$leaked fragments of red's were delivered to blue"
right "nothing of red's came to blue"
