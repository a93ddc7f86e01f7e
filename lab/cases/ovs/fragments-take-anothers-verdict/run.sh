#!/bin/bash
# The firewall has the manual's stateful filter: 10.1.0.0/24 may open connections, and others may only answer. One service carries the packets of both kinds of host.
# A host of 10.4.0.0/24, which nobody has called, sends large datagrams in fragments, and a trusted one sends small packets. CONTROL=1: the trusted one is silent.
# Right: nothing of the first host's arrives.
. "$(dirname "$0")/../lib.sh"; . "$LIB/probe.sh"
network "$WEST $FW $EAST" "w-fw:1 fw-e:1" "$POLICY"; hosts; agents
flow fw/cairn-waypoint priority=0,actions=drop "priority=5,ip,nw_src=10.1.0.0/24,actions=ct(commit,$ZONE),in_port" \
	"priority=4,ip,actions=ct($ZONE,table=1)" table=1,ct_state=+trk+est,actions=in_port
change --service "$PAY,from_port=host,to_port=host,to_mac=$MAC"; carried; sleep 2
control && small=0 || small=10
counts=$(python3 "$LIB/fragments-take-anothers-verdict/send.py" "$W/ns" h-w 060000000002060000000003 $small) || broken "no packets were sent"
read -r good leaked <<< "$counts"; echo "$good packets of the trusted host arrived, and $leaked of the other's 410 fragments"
[ "$leaked" = 0 ] || bug "$leaked fragments passed a firewall whose filter drops them"
right "the firewall dropped them all"
