#!/bin/bash
# A policy sends the west's packets by a NAT, whose filter gives them the source 192.0.2.1. A host sends UDP datagrams of 2,900 bytes,
# in two fragments. CONTROL=1: they have 1,000 bytes.
# Right: each datagram arrives translated, or not at all.
. "$(dirname "$0")/../lib.sh"; . "$LIB/probe.sh"
network "$WEST fw,west,nat $EAST" "w-fw:1 fw-e:1" west,east,nat; hosts; agents
for h in h-w h-e; do at $h ip link set dev eth0 arp off; done
flow fw/cairn-waypoint priority=0,actions=drop "priority=5,ip,actions=ct(commit,$ZONE,nat(src=192.0.2.1)),in_port"
change --service "$PAY,from_port=host,to_port=host,to_mac=$MAC"; carrying 1; sleep 2
ask() {
	local counts; counts=$(python3 "$LIB/fragmented-request-gets-no-reply/ask.py" "$W/ns" "$1") || broken "no packets were sent"
	read -r arrived _ sources <<< "$counts"; echo "10 datagrams of $1 bytes: $arrived arrived, from $sources"
}
ask 100; [ "$sources" = 192.0.2.1 ] || broken "short datagrams are not translated"
control && ask 1000 || ask 2900
[[ $sources != *10.1.0.2* ]] || bug "datagrams left the NAT with their private source"
right "no private source left the NAT"
