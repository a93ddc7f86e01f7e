#!/bin/bash
# The ingress filter drops UDP port 23 from a port, which is then deleted. The port blue gets its number and a flow of its own. The agent restarts, and
# blue is taken out and put in again. CONTROL=1: the agent does not restart. Right: none of blue's packets for port 23 arrives.
. "$(dirname "$0")/../lib.sh"; . "$LIB/probe.sh"
network "$WEST $EAST" "w-e:1" "" "$PAY"; hosts
flow w 'table=250,priority=10,in_port=host,udp,tp_dst=23,actions=drop'; agents; carried
number=$(vsctl w get Interface host ofport); vsctl w del-port br0 host
space h-blue; veth w blue h-blue eth0; light h-blue eth0; plug w blue -- set Interface blue "ofport_request=$number"
within 20 reaches h-blue h-e || broken "blue's packets are not carried"
flow w 'table=250,priority=10,in_port=blue,udp,tp_dst=23,actions=drop'; reported w
control || { end TERM agent-w; agent w; sleep 3; }
vsctl w del-port br0 blue; plug w blue -- set Interface blue ofport_request=88; sleep 3; probe h-blue h-e dport=23
[ "$GOT" = 0 ] || bug "$GOT of 20 packets that the filter dropped arrive"
right "no forbidden packet arrived"
