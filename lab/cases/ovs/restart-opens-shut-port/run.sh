#!/bin/bash
# The ingress filter lets the port admin use UDP port 23, and drops that for the port host. admin is deleted, and host comes back with its number,
# so host is shut. It gets a new flow for port 25, and stays shut. The agent restarts. CONTROL=1: it does not.
# Right: none of host's packets for port 23 arrives.
. "$(dirname "$0")/../lib.sh"; . "$LIB/probe.sh"
network "$WEST $EAST" "w-e:1" "" "$PAY"; hosts; customer w admin
flow w 'table=250,priority=10,in_port=admin,udp,tp_dst=23,actions=goto_table:251' 'table=250,priority=10,in_port=host,udp,tp_dst=23,actions=drop'
agents; carried; within 10 reaches h-admin h-e dport=23 && ! reaches h-w h-e dport=23 || broken "the filter does not work"
number=$(vsctl w get Interface admin ofport); vsctl w del-port br0 admin -- del-port br0 host
plug w host -- set Interface host "ofport_request=$number"; sleep 2
flow w 'table=250,priority=10,in_port=host,udp,tp_dst=25,actions=drop'; sleep 3
! reaches h-w h-e dport=23 || broken "the port is not shut"
control || { end TERM agent-w; agent w; }
within 12 reaches h-w h-e dport=23; probe h-w h-e dport=23; dump w table=250
[ "$GOT" = 0 ] || bug "$GOT of 20 packets that the filter dropped arrive"
right "no forbidden packet arrived"
