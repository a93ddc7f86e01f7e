#!/bin/bash
# With no ports, the service wide takes 10.0.0.0/8 from w to v, under no policy, and pay takes 10.2.0.0/24 through the firewall. w has 30 more services.
# ovs-vswitchd of w is restarted and the hand-over put back, for a minute, while drains keep moving the paths. CONTROL=1: it keeps running.
# Right: a wider prefix never takes a narrower one's packets, so none of pay's packets comes to v.
. "$(dirname "$0")/../lib.sh"; . "$LIB/probe.sh"
network "$WEST v,west,edge m,west,core $FW $EAST" "w-v:1 w-m:1 m-v:1 m-fw:1 fw-e:1" "$POLICY"; own_host w 10.1.0.2; host e 10.2.0.2; customer v other; agents
change --service "$PAY,to_port=host,to_mac=$MAC" --service "wide,10.0.0.0/8,w,v,to_port=other,to_mac=$MAC" $(for i in $(seq 30); do echo "--service s$i,172.16.$i.0/24,w,e"; done)
carrying 32; carried
moves() { while :; do for to in v m; do ctl drain w $to --force --key t/operators/oncall.key; sleep 0.1; ctl undrain w $to --key t/operators/oncall.key; done; done; }
moves > drain.log 2>&1 & PID[moves]=$!
python3 "$LIB/stream.py" "$W/ns" h-w h-other 60 500 > stream.out 2> /dev/null & PID[stream]=$!
while alive stream; do control || { end KILL vswitchd-w; vswitchd w; deliver w; }; sleep 1.$((5 + RANDOM % 5)); done
read -r sent lost _ < stream.out || broken "no stream was sent"
[ "$sent" = "$lost" ] || bug "$((sent - lost)) of pay's $sent packets left by another service's port, and met no firewall"
end KILL moves; for to in v m; do ctl undrain w $to --key t/operators/oncall.key; done >> drain.log 2>&1
carried; within 20 reaches h-w h-other dst=10.3.0.2 || broken "wide carries nothing"
right "none of $sent packets left by another port"
