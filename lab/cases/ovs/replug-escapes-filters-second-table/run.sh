#!/bin/bash
# A stateful ingress filter has two tables: table 250 sends each packet through ct to table 5, which drops what red's port sends to UDP port 23, and passes the rest.
# Red's port is taken out of the bridge and put in again. CONTROL=1: the port stays. Right: no packet for port 23 arrives.
. "$(dirname "$0")/../lib.sh"; . "$LIB/probe.sh"
network "$WEST $EAST" "w-e:1"; hosts; agents
flow w 'table=5,priority=20,in_port=host,ct_state=+trk+new,udp,tp_dst=23,actions=drop' 'table=5,priority=10,ct_state=+trk-inv,actions=goto_table:251' 'table=250,priority=10,ip,actions=ct(table=5)'
change --service "red,10.2.0.0/24,w,e,from_port=host,to_port=host,to_mac=$MAC"; carrying 1
within 10 reaches h-w h-e || broken "the service carries nothing"
! reaches h-w h-e dport=23 || broken "the filter stops nothing"
control || { vsctl w del-port br0 host; vsctl w add-port br0 host; }
sleep 5; probe h-w h-e dport=23; echo "$GOT of 20 forbidden packets arrived"
[ "$GOT" = 0 ] || bug "the port left its filter behind and was not shut, so $GOT of 20 forbidden packets arrived"
right "no forbidden packet arrived"
