#!/bin/bash
# The tenant's service red is down, since its last port is not there. One change splits its prefix between two services to a port that is there.
# No table is full. The service rest takes the same prefix from the operator's bridge, and wide a wider one from red's port, to another customer at x.
# CONTROL=1: red is up before the change. Right: none of red's packets comes to the customer at x.
. "$(dirname "$0")/../lib.sh"; . "$LIB/probe.sh"
network "$WEST $EAST x,east,edge" "w-e:1 w-x:1"; hosts; host x 10.2.0.2; own_port w in; flow w ip,actions=output:to-cairn; agents
red() { echo "$1,$2,w,e,from_port=host,to_port=$3,to_mac=$MAC"; }
change --service "$(red red 10.2.0.0/24 "$(control && echo host || echo absent)")" --service "rest,10.2.0.0/24,w,x,to_port=host,to_mac=$MAC" --service "wide,10.0.0.0/8,w,x,$ENDS"
carrying "$(control && echo 3 || echo 2)"; sleep 3
reaches h-in h-x && reaches h-w h-x dst=10.3.0.2 || broken "the other services carry nothing"
probe h-w h-x; [ "$GOT" = 0 ] || broken "red's packets come to x before the change"
python3 "$LIB/stream.py" "$W/ns" h-w h-x 5 1000 64 10.2.0.2 10.2.0.130 > stream.out 2> /dev/null & PID[stream]=$!
sleep 1; change --service "$(red red 10.2.0.0/25 host)" --service "$(red red2 10.2.0.128/25 host)"
wait "${PID[stream]}"; unset 'PID[stream]'
read -r sent lost _ < stream.out || broken "no stream was sent"
carrying 4
[ "$sent" = "$lost" ] || bug "$((sent - lost)) of red's $sent packets were delivered to another customer, though every version gives them to red"
right "no packet of red left by another service"
