#!/bin/bash
# w's ingress filter drops UDP port 23. Its agent dies, and a reload script then deletes the filter by its cookie, and fails.
# CONTROL=1: the agent runs. Right: a table that has lost its filter drops all that was to be filtered.
. "$(dirname "$0")/../lib.sh"; . "$LIB/probe.sh"
network "$WEST $EAST" "w-e:1" "" "$PAY"; hosts
flow w 'cookie=7,table=250,priority=10,udp,tp_dst=23,actions=drop'; agents; carried
! reaches h-w h-e dport=23 || broken "the filter drops nothing"
control || end KILL agent-w
ofctl w del-flows cookie=7/-1; sleep 3; probe h-w h-e dport=23
[ "$GOT" = 0 ] || bug "the filter is lost, and $GOT of 20 packets that it dropped arrive"
right "no forbidden packet arrived"
