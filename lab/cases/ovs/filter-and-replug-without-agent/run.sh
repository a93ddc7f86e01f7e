#!/bin/bash
# While w's agent is stopped, its ingress filter gains a flow that drops UDP port 23 from a port, and that port is taken out and put in again.
# CONTROL=1: the agent runs throughout. Right: none of the port's packets for port 23 arrives, and its others do once it is adopted again.
. "$(dirname "$0")/../lib.sh"; . "$LIB/probe.sh"
network "$WEST $EAST" "w-e:1"; host w 10.1.0.2 --filtered; host e 10.2.0.2
flow w/cairn-ingress priority=0,actions=in_port priority=5,tcp,actions=drop; agents; change --service "$PAY,$ENDS"; carried
control || end TERM agent-w
flow w/cairn-ingress "priority=10,$(from_port w host),udp,tp_dst=23,actions=drop"; sleep 2
! reaches h-w h-e dport=23 || broken "the filter drops nothing"
replug w host; control || agent w
sleep 4; probe h-w h-e dport=23
[ "$GOT" = 0 ] || bug "$GOT of 20 packets that the filter dropped arrive"
adopt w host tenant --filtered
within 20 arrives || bug "the port stays shut though it is adopted again"
! reaches h-w h-e dport=23 || bug "the adopted port has escaped its filter"
right "no forbidden packet arrived"
