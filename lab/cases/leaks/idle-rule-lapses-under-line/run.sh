#!/bin/bash
# Promise (docs/using/filters.md#ethernet-lines): "A rule for a port's address also judges the lines at that port".
# The ingress filter bars a port's packets for UDP port 9001 until they have stopped for 8 s, by idle_timeout. The port has a line, whose customer never stops.
# Right: the rule stays, and none arrives.
# Instead: after 8 s the rule is gone, and all arrive.
# Cause: a line's frames match only the copy that ScreenedLine.flows in internal/switches/pipeline/lines.go makes. So the operator's rule is idle and expires,
# and the agent then removes its copy.
# CONTROL=1: the port has an IP service instead.
. "$(dirname "$0")/../../ovs/lib.sh"; . "$LIB/probe.sh"
network "$WEST $EAST" "w-e:1"; customer w a --filtered; customer e c
flow w/cairn-ingress priority=0,actions=in_port
kind=e-line mac=; ! control || kind=10.2.0.0/24 mac=,to_mac=$MAC
agents; change --service "guest,$kind,w,e,from_port=a,to_port=c$mac"
within 30 reaches h-a h-c || broken "the service carries nothing"
python3 "$LIB/stream.py" "$W/ns" h-a h-c 120 50 > /dev/null & PID[stream]=$!
sleep 3; flow w/cairn-ingress "priority=5,$(from_port w a),udp,tp_dst=9001,idle_timeout=8,actions=drop"
sleep 14; probe h-a h-c dport=9001
[ "$GOT" = 0 ] || bug "the rule has lapsed as idle under steady traffic, and $GOT of 20 barred packets arrived"
right "the rule stays"
