#!/bin/bash
# From one port of w, the service wide takes 10.0.0.0/8 to v, under no policy, and pay takes 10.2.0.0/24 through the firewall. Drains move wide between two links,
# while the port is taken out of the bridge, put in and adopted again, for 50 s. 30,000 flows of the operator's widen the race. CONTROL=1: nothing is drained.
# Right: a wider prefix never takes a narrower one's packets, so none of pay's packets comes to v.
. "$(dirname "$0")/../lib.sh"; . "$LIB/probe.sh"
network "$WEST v,west,edge m,west,core $FW $EAST" "w-v:1 w-m:1 m-v:1 w-fw:1 fw-e:1" "$POLICY"; hosts; customer v other; agents
change --service "wide,10.0.0.0/8,w,v,from_port=host,to_port=other,to_mac=$MAC" --service "$PAY,from_port=host,to_port=host,to_mac=$MAC"; carrying 2; carried
seq 30000 | sed "s/.*/table=9,udp,tp_dst=&,actions=drop/" | ofctl w add-flows - --bundle || broken "no flows"
moves() { while :; do for to in v m; do ctl drain w $to --force --key t/operators/oncall.key; sleep 0.1; ctl undrain w $to --key t/operators/oncall.key; done; done; }
control || { moves > drain.log 2>&1 & PID[moves]=$!; }
python3 "$LIB/stream.py" "$W/ns" h-w h-other 50 500 > stream.out 2> /dev/null & PID[stream]=$!
while alive stream; do replug w host; adopt w host tenant; sleep 0.$((3 + RANDOM % 4)); done
read -r sent lost _ < stream.out || broken "no stream was sent"
[ "$sent" = "$lost" ] || bug "$((sent - lost)) of pay's $sent packets left by another service's port, and met no firewall"
control || end KILL moves
carried; within 20 reaches h-w h-other dst=10.3.0.2 || broken "wide carries nothing"
right "none of $sent packets left by another port"
