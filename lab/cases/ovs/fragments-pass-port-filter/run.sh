#!/bin/bash
# The ingress filter drops a UDP port and passes the rest, and the tenant sends datagrams to it that need fragments. CONTROL=1: they fit in one packet.
# Right: none arrives.
. "$(dirname "$0")/../lib.sh"; . "$LIB/probe.sh"
network "$WEST $FW $EAST" "w-fw:1 fw-e:1" "$POLICY"; host w 10.1.0.2 --filtered; host e 10.2.0.2
flow w/cairn-ingress priority=0,actions=in_port; agents
change --service "red,10.2.0.0/24,w,e,from_port=host,to_port=host,to_mac=$MAC"; carried
at h-w ip link set dev eth0 arp off
arrived() { python3 "$LIB/fragmented-request-gets-no-reply/ask.py" "$W/ns" "$1" | cut -d ' ' -f 1; }
none() { [ "$(arrived "$1")" = 0 ]; }
! none 2900 || broken "no fragments arrive even with no drop"
flow w/cairn-ingress priority=10,udp,tp_dst=9001,actions=drop
within 30 none 1000 || broken "the filter does not drop whole datagrams"
control && size=1000 || size=2900
GOT=$(arrived $size)
[ "$GOT" = 0 ] || bug "$GOT of 10 datagrams passed the filter in fragments"
right "no datagram passed the filter"
