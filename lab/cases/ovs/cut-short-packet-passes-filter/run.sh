#!/bin/bash
# A default route crosses a firewall that drops UDP port 23, and a narrower prefix leaves by another port. The host sends tagged frames of Ethernet's least size, whose
# IP packets lack their last four bytes. A network card's padding makes those whole once the tag is off. CONTROL=1: the packets are whole from the start.
# Right: none for port 23 arrives, and none for the narrower prefix leaves by the default route.
. "$(dirname "$0")/../lib.sh"; . "$LIB/probe.sh"
network "$WEST $FW $EAST" "w-fw:1 fw-e:1" "$POLICY"; hosts; customer e narrow; agents
change --service "all,0.0.0.0/0,w,e,from_vlan=100,$ENDS" --service "narrow,10.3.0.0/24,w,e,from_port=host,from_vlan=100,to_port=narrow,to_mac=$MAC"
flow fw/cairn-waypoint priority=9,udp,tp_dst=23,actions=drop
within 20 reaches h-w h-e "$(tag 100)" && within 20 reaches h-w h-narrow "$(tag 100)" dst=10.3.0.2 || broken "a service carries nothing"
control && lacking=0 || lacking=4
# padded ADDRESS PORT: how many come to a socket of e's host
padded() { python3 "$LIB/cut-short-packet-passes-filter/padded.py" "$W/ns" "$1" "$2" "$lacking" || broken "no packets were sent"; }
at h-e ip address add 10.3.0.2/32 dev eth0
[ "$(lacking=0 padded 10.2.0.2 80)" = 5 ] || broken "whole packets do not reach the socket"
barred=$(padded 10.2.0.2 23) && widened=$(padded 10.3.0.2 80) || broken "no packets were sent"
[ "$barred$widened" = 00 ] || bug "of 5 packets each, $barred passed the filter that drops their port, and $widened took the wider prefix"
right "no packet passed the filter or took the wider prefix"
