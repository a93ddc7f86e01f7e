#!/bin/bash
# A stateful ingress filter has two tables: the first sends each packet through ct to table 5, which drops what red's port sends to UDP port 23, and passes the rest.
# Red's port is taken out of the bridge and put in again, and later adopted again. CONTROL=1: the port stays. Right: no packet for port 23 arrives.
. "$(dirname "$0")/../lib.sh"; . "$LIB/probe.sh"
network "$WEST $EAST" "w-e:1"; hosts; adopt w host tenant --filtered; agents
flow w/cairn-ingress "table=5,priority=20,$(from_port w host),ct_state=+trk+new,udp,tp_dst=23,actions=drop" 'table=5,priority=10,ct_state=+trk-inv,actions=in_port' "priority=10,ip,actions=ct($ZONE,table=5)"
change --service "red,10.2.0.0/24,w,e,from_port=host,to_port=host,to_mac=$MAC"; carrying 1
within 10 reaches h-w h-e || broken "the service carries nothing"
! reaches h-w h-e dport=23 || broken "the filter stops nothing"
control || replug w host
sleep 5; probe h-w h-e dport=23; echo "$GOT of 20 forbidden packets arrived"
[ "$GOT" = 0 ] || bug "the port left its filter behind and was not shut, so $GOT of 20 forbidden packets arrived"
adopt w host tenant --filtered; within 20 reaches h-w h-e || broken "the service does not return"
! reaches h-w h-e dport=23 || bug "$GOT of 20 forbidden packets arrived once the port was adopted again"
right "no forbidden packet arrived"
