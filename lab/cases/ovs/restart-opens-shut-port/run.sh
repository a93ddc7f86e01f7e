#!/bin/bash
# The ingress filter lets the port admin use UDP port 23, and drops that for the port host. admin is deleted, and host comes back with its number,
# so it carries nothing. It gets a new flow for port 25. The agent restarts, and later host is adopted again. CONTROL=1: it does not restart.
# Right: none of host's packets for port 23 arrives.
. "$(dirname "$0")/../lib.sh"; . "$LIB/probe.sh"
network "$WEST $EAST" "w-e:1"; host w 10.1.0.2 --filtered; host e 10.2.0.2; customer w admin --filtered; agents
change --service "$PAY,$ENDS" --service "ops,10.2.0.0/24,w,e,from_port=admin,to_port=host,to_mac=$MAC"
flow w/cairn-ingress "priority=10,$(from_port w admin),udp,tp_dst=23,actions=in_port" "priority=10,$(from_port w host),udp,tp_dst=23,actions=drop" priority=0,actions=in_port
carried; within 10 reaches h-admin h-e dport=23 && ! reaches h-w h-e dport=23 || broken "the filter does not work"
held() { ! reaches h-w h-e dport=23 || bug "$GOT of 20 packets that the filter dropped arrive $1"; }
number=$(vsctl w get Interface admin ofport); vsctl w del-port admin -- del-port host
vsctl w add-port cairn host -- set Interface host "ofport_request=$number"; sleep 2
[ "$(vsctl w get Interface host ofport)" = "$number" ] || broken "host has another number"
flow w/cairn-ingress "priority=10,$(from_port w host),udp,tp_dst=25,actions=drop"; sleep 3; held "under admin's number"
control || { end TERM agent-w; agent w; }
within 12 reaches h-w h-e dport=23; held "after the restart"
adopt w host tenant --filtered; carried; held "once the port is adopted again"
right "no forbidden packet arrived"
