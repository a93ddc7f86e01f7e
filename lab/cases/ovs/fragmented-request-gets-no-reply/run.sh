#!/bin/bash
# The firewall has the manual's stateful filter, and passes fragments with ip_frag=yes. The trusted host sends UDP
# requests of 2,900 bytes, in two fragments, and the server gives short replies. CONTROL=1: the requests have 1,000 bytes.
# Right: the replies arrive.
. "$(dirname "$0")/../lib.sh"; . "$LIB/probe.sh"
network "$WEST $FW $EAST" "w-fw:1 fw-e:1" "$POLICY east,west,firewall"; hosts; agents
for h in h-w h-e; do at $h ip link set dev eth0 arp off; done
flow fw/cairn-waypoint priority=0,actions=drop "priority=5,ip,nw_src=10.1.0.0/24,actions=ct(commit,$ZONE),in_port" "priority=5,ip,nw_src=10.2.0.0/24,actions=ct($ZONE,table=1)" \
	table=1,ct_state=+trk+est,actions=in_port table=1,priority=1,ip,ip_frag=yes,actions=in_port
change --service "$PAY,from_port=host,to_port=host,to_mac=$MAC" --service "back,10.1.0.0/24,e,w,from_port=host,to_port=host,to_mac=$MAC"; carrying 2; sleep 2
ask() {
	local counts; counts=$(python3 "$LIB/fragmented-request-gets-no-reply/ask.py" "$W/ns" "$1") || broken "no packets were sent"
	read -r requests replies _ <<< "$counts"; echo "10 requests of $1 bytes: $requests arrived, and $replies replies"
}
ask 100; [ "$replies" -ge 8 ] || broken "short requests get no replies"
control && ask 1000 || ask 2900
[ "$requests" -ge 8 ] || broken "the requests did not arrive"
[ "$replies" -ge 8 ] || bug "the firewall passed the requests, and dropped their replies"
right "the replies arrived"
