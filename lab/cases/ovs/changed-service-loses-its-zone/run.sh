#!/bin/bash
# The firewall has the manual's stateful filter: east opens connections, and west only answers. The tenant red has opened one, and so has a host whose
# service names no port. Red's way back gets a new to_mac while e's tables are full. CONTROL=1: the service does not change.
# Right: red's answers still arrive, and it cannot answer the other's connection.
. "$(dirname "$0")/../lib.sh"; . "$LIB/probe.sh"
network "$WEST $FW $EAST" "w-fw:1 fw-e:1" "$POLICY east,west,firewall" "plain,10.1.0.0/24,e,w"; host w 10.1.0.2 --shared 0; host e 10.2.0.2 --shared 0
flow e in_port=host-twin,actions=output:to-cairn; flow w in_port=to-cairn,actions=output:host-twin
flow fw/cairn-waypoint priority=0,actions=drop table=1,ct_state=+trk+est,actions=in_port \
	"priority=5,ip,nw_src=10.2.0.0/24,actions=ct(commit,$ZONE),in_port" "priority=5,ip,nw_src=10.1.0.0/24,actions=ct($ZONE,table=1)"
agents
ends=from_port=host,from_vlan=100,to_port=host,to_vlan=100 call="src=10.2.0.2 dst=10.1.0.2"
change --service "red,10.1.0.0/24,e,w,$ends,to_mac=$MAC" --service "red-back,10.2.0.0/24,w,e,$ends,to_mac=$MAC"; carrying 3
within 20 reaches h-e h-w@100 "$(tag 100)" $call sport=5001 && within 20 reaches h-e h-w $call sport=5002 || broken "no connection"
within 20 reaches h-w h-e@100 "$(tag 100)" dport=5001 && ! reaches h-w h-e@100 "$(tag 100)" dport=5002 || broken "the filter does not work"
sleep 4; fill e
control || change --service "red-back,10.2.0.0/24,w,e,$ends,to_mac=06:00:00:00:00:07"
sleep 3
probe h-w h-e@100 "$(tag 100)" dport=5001; own=$GOT
probe h-w h-e@100 "$(tag 100)" dport=5002; echo "$own of 20 answers to red's own connection arrived, and $GOT of 20 to one that red never had"
ctl service status
[ "$own" = 20 ] && [ "$GOT" = 0 ] || bug "red's way back has stopped, or is filtered in another zone"
right "red keeps its zone"
