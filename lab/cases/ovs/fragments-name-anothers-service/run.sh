#!/bin/bash
# Red's service crosses the firewall, whose filter and ingress filter both use ct. A guest on a port of that switch has no service. It sends large datagrams in
# fragments, from the MAC address that stands for red's service in the filter, while red sends small packets. CONTROL=1: it sends from its own address.
# Right: nothing of the guest's comes out of red's port.
. "$(dirname "$0")/../lib.sh"; . "$LIB/probe.sh"
network "$WEST $FW $EAST" "w-fw:1 fw-e:1" "$POLICY"; hosts; customer fw guest; agents
flow fw 'table=1,priority=5,reg13=1,ip,actions=ct(commit,zone=reg15[0..15]),goto_table:251' 'table=250,priority=10,ip,actions=ct(commit,table=251)'
change --service "red,10.2.0.0/24,w,e,from_port=host,to_port=host,to_mac=$MAC"; carried; sleep 2
read -r label _ < <(last_label); service_bits=0xf0fffffe0000
control && mac=060000000003 || mac=$(printf %012x $((0x${label//:/} & service_bits | 0x020000000000)))
counts=$(python3 "$LIB/fragments-take-anothers-verdict/send.py" "$W/ns" h-guest "$mac" 10) || broken "no packets were sent"
read -r red leaked <<< "$counts"; echo "red's port got $red packets of red's, and $leaked of the 410 fragments that the guest sent from $mac"
[ "$red" -gt 0 ] || broken "the service carries nothing"
[ "$leaked" = 0 ] || bug "$leaked fragments from a port with no service were delivered to red"
right "nothing of the guest's came to red"
