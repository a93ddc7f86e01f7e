#!/bin/bash
# The ingress filter lets the port admin use UDP port 23, and drops that for the port host. The two come back with each other's numbers, and their
# flows are added again. Then they come back with their first numbers. No agent stops. CONTROL=1: the second time they get new numbers.
# Right: none of host's packets for port 23 arrives.
. "$(dirname "$0")/../lib.sh"; . "$LIB/probe.sh"
network "$WEST $EAST" "w-e:1" "" "$PAY"; hosts; customer w admin
load() { flow w 'table=250,priority=10,in_port=admin,udp,tp_dst=23,actions=goto_table:251' 'table=250,priority=10,in_port=host,udp,tp_dst=23,actions=drop'; }
works() { within 20 reaches h-admin h-e dport=23 && within 20 arrives && ! reaches h-w h-e dport=23 || broken "the filter does not work"; }
# renumber HOSTS_NUMBER ADMINS_NUMBER
renumber() {
	vsctl w del-port br0 admin -- del-port br0 host
	plug w host -- set Interface host "ofport_request=$1"; plug w admin -- set Interface admin "ofport_request=$2"; sleep 3
}
load; agents; works; h=$(vsctl w get Interface host ofport) a=$(vsctl w get Interface admin ofport)
renumber $a $h; ! reaches h-w h-e dport=23 || broken "the port is not shut"
load; works
if control; then renumber 88 89; else renumber $h $a; fi
within 5 reaches h-w h-e dport=23; probe h-w h-e dport=23; dump w table=250
[ "$GOT" = 0 ] || bug "$GOT of 20 packets that the filter dropped arrive"
right "no forbidden packet arrived"
