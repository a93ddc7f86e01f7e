#!/bin/bash
# From one port of w, the service wide takes 10.0.0.0/8 to another port there, and pay and a third take parts of it through the firewall. The port is taken out, and when
# it is adopted again each of Cairn's tables has room for one flow. ovs-vswitchd then stalls for 0.15 s, 40 times. CONTROL=1: the tables have no limit.
# Right: a wider prefix never takes a narrower one's packets, so none of pay's leaves by wide's port.
. "$(dirname "$0")/../lib.sh"; . "$LIB/probe.sh"
network "$WEST $FW $EAST" "w-fw:1 fw-e:1" "$POLICY"; hosts; customer w other; agents
change --service "wide,10.0.0.0/8,w,w,from_port=host,to_port=other,to_mac=$MAC" --service "$PAY,from_port=host,to_port=host,to_mac=$MAC" \
	--service "more,10.3.0.0/24,w,e,from_port=host,to_port=host,to_mac=$MAC"
carrying 3; carried
vsctl w del-port host; within 10 not shows 'nw_dst=10' dump w/cairn table=2 || broken "the port's rules stay"
control || fill w
for t in $(vsctl w --bare --columns=_uuid list Flow_Table); do vsctl w set Flow_Table "$t" "flow_limit=$(($(vsctl w get Flow_Table "$t" flow_limit) + 1))"; done
python3 "$LIB/stream.py" "$W/ns" h-w h-other 32 200 > stream.out 2> /dev/null & PID[stream]=$!
adopt w host tenant
for _ in {1..40}; do kill -STOP "${PID[vswitchd-w]}"; sleep 0.15; kill -CONT "${PID[vswitchd-w]}"; sleep 0.5; done
wait "${PID[stream]}"; unset 'PID[stream]'; read -r sent lost _ < stream.out || broken "no stream was sent"
control || grep -q 'refuses flows' agent-w.log || broken "no flow was refused"
[ "$sent" = "$lost" ] || bug "$((sent - lost)) of pay's packets left by another service's port, and met no firewall"
unfill w; carried; within 20 reaches h-w h-other dst=10.4.0.2 || broken "wide carries nothing"
right "none left by another port"
