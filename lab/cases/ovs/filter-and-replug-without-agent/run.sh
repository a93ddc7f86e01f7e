#!/bin/bash
# While w's agent is stopped, its ingress filter gains a flow that drops UDP port 23 from a port, and that port is taken out and put in again.
# CONTROL=1: the agent runs throughout. Right: none of the port's packets for port 23 arrives.
. "$(dirname "$0")/../lib.sh"; . "$LIB/probe.sh"
network "$WEST $EAST" "w-e:1" "" "$PAY"; hosts
flow w 'table=250,priority=5,tcp,actions=drop'; agents; carried
control || end TERM agent-w
flow w 'table=250,priority=10,in_port=host,udp,tp_dst=23,actions=drop'; sleep 2
! reaches h-w h-e dport=23 || broken "the filter drops nothing"
vsctl w del-port br0 host; plug w host; control || agent w
sleep 4; probe h-w h-e dport=23
[ "$GOT" = 0 ] || bug "$GOT of 20 packets that the filter dropped arrive"
flow w 'table=250,priority=10,in_port=host,udp,tp_dst=23,actions=drop'
within 20 arrives || bug "the port stays shut though its flow is back"
right "no forbidden packet arrived"
