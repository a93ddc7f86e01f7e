#!/bin/bash
# The ingress filter drops UDP port 23 from a port, which is then deleted. The port blue gets its number, and is adopted, with a flow of its own. The agent restarts, and
# blue is taken out and put in again. CONTROL=1: the agent does not restart. Right: none of blue's packets for port 23 arrives.
. "$(dirname "$0")/../lib.sh"; . "$LIB/probe.sh"
network "$WEST $EAST" "w-e:1"; host w 10.1.0.2 --filtered; host e 10.2.0.2
flow w/cairn-ingress "priority=10,$(from_port w host),udp,tp_dst=23,actions=drop" priority=0,actions=in_port; agents
change --service "$PAY,$ENDS" --service "blue,10.2.0.0/24,w,e,from_port=blue,to_port=host,to_mac=$MAC"; carried
held() { ! reaches h-blue h-e dport=23 || bug "$GOT of 20 packets that the filter dropped arrive"; }
filtered() { adopt w blue tenant --filtered; within 20 reaches h-blue h-e || broken "blue's packets are not carried"; held; }
number=$(vsctl w get Interface host ofport); vsctl w del-port host
guest w blue; light w blue; vsctl w add-port cairn blue -- set Interface blue "ofport_request=$number"; held
adopt w blue tenant --filtered; flow w/cairn-ingress "priority=10,$(from_port w blue),udp,tp_dst=23,actions=drop"; filtered
control || { end TERM agent-w; agent w; sleep 3; }
replug w blue -- set Interface blue ofport_request=88; sleep 3; held
filtered
right "no forbidden packet arrived"
