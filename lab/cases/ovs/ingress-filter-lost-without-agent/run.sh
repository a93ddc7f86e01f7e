#!/bin/bash
# w's ingress filter drops UDP port 23, and passes the rest. Its agent dies, and a reload script then deletes the filter by its cookie, and fails.
# CONTROL=1: the agent runs. Right: a filter that has lost its flows drops all that was to be filtered.
. "$(dirname "$0")/../lib.sh"; . "$LIB/probe.sh"
network "$WEST $EAST" "w-e:1" "" "$PAY"; hosts; admin w hand-over --filtered=true || broken "the hand-over is not filtered"
flow w/cairn-ingress cookie=7,priority=10,udp,tp_dst=23,actions=drop cookie=7,priority=0,actions=in_port; agents; carried
! reaches h-w h-e dport=23 || broken "the filter drops nothing"
control || end KILL agent-w
ofctl w/cairn-ingress del-flows cookie=7/-1; sleep 3; probe h-w h-e dport=23
[ "$GOT" = 0 ] || bug "the filter is lost, and $GOT of 20 packets that it dropped arrive"
right "no forbidden packet arrived"
