#!/bin/bash
# The ingress filter lets the port admin use UDP port 23, and drops that for the port host. The two come back with each other's numbers, and are adopted again.
# Then they come back with each other's new numbers, and with their first ones. No agent stops. CONTROL=1: after the adoption they get numbers that no port has had.
# Right: none of host's packets for port 23 arrives.
. "$(dirname "$0")/../lib.sh"; . "$LIB/probe.sh"
network "$WEST $EAST" "w-e:1"; host w 10.1.0.2 --filtered; host e 10.2.0.2; customer w admin --filtered; agents
change --service "$PAY,$ENDS" --service "ops,10.2.0.0/24,w,e,from_port=admin,to_port=host,to_mac=$MAC"
flow w/cairn-ingress "priority=10,$(from_port w admin),udp,tp_dst=23,actions=in_port" "priority=10,$(from_port w host),udp,tp_dst=23,actions=drop" priority=0,actions=in_port
held() { ! reaches h-w h-e dport=23 || bug "$GOT of 20 packets that the filter dropped arrive"; }
works() { within 20 reaches h-admin h-e dport=23 && within 20 arrives || broken "the services carry nothing"; held; }
numbers() { vsctl w get Interface "$1" ofport -- get Interface "$2" ofport; }
# renumber HOSTS_NUMBER ADMINS_NUMBER
renumber() {
	vsctl w del-port admin -- del-port host
	vsctl w add-port cairn host -- set Interface host "ofport_request=$1"; vsctl w add-port cairn admin -- set Interface admin "ofport_request=$2"; sleep 3
	[ "$(numbers host admin | xargs)" = "$*" ] || broken "the ports have other numbers"
	within 5 reaches h-w h-e dport=23; held
}
works; first=$(numbers host admin)
renumber $(numbers admin host)
adopt w host tenant --filtered; adopt w admin tenant --filtered; works
if control; then renumber 88 89; else renumber $(numbers admin host); renumber $first; fi
right "no forbidden packet arrived"
