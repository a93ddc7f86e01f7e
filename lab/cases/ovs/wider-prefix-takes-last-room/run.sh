#!/bin/bash
# From one port of w, the service wide takes 10.0.0.0/8 to another port there, and pay and a third take parts of it through the firewall. The port is taken out, and when
# it is put in again the table has room for one flow. ovs-vswitchd then stalls for 0.15 s, up to 40 times. CONTROL=1: the table has no limit.
# Right: no wider prefix's rule returns before a narrower one's, so none of pay's packets leaves by wide's port.
. "$(dirname "$0")/../lib.sh"; . "$LIB/probe.sh"
network "$WEST $FW $EAST" "w-fw:1 fw-e:1" "$POLICY"; hosts; customer w other; agents
change --service "wide,10.0.0.0/8,w,w,from_port=host,to_port=other,to_mac=$MAC" --service "$PAY,from_port=host,to_port=host,to_mac=$MAC" \
	--service "more,10.3.0.0/24,w,e,from_port=host,to_port=host,to_mac=$MAC"
carrying 3; carried
vsctl w del-port br0 host; within 10 not shows 'in_port.*nw_dst=10' dump w table=0 || broken "the port's rules stay"
flow w priority=1,arp,actions=drop; control || cram w; ofctl w del-flows table=0,arp
vsctl w add-port br0 host
for stalls in $(seq 40); do
	kill -STOP "${PID[vswitchd-w]}"; sleep 0.15; kill -CONT "${PID[vswitchd-w]}"; sleep 0.5
	control || ! shows 'in_port.*nw_dst=10.0.0.0/8' dump w table=0 || break
done
sleep 5; probe h-w h-other,h-e; echo "5 s after turn $stalls, ${GOT[0]} of pay's 20 packets left by wide's port and ${GOT[1]} by its own"
[ "$GOT" = 0 ] || bug "$GOT of pay's packets left by another service's port, and met no firewall"
right "none left by another port"
