#!/bin/bash
# A firewall that carries a service gets its first filter from a file. The file empties the filter's bridge, and adds up to three other flows,
# a default drop and a flow that passes one port. It is a race, so it is tried up to 25 times, each on a firewall that passes everything.
# CONTROL=1: the file does not empty the bridge. Right: the operator's default drop stays, and only packets for that port arrive.
. "$(dirname "$0")/../lib.sh"; . "$LIB/probe.sh"
network "$WEST $FW $EAST" "w-fw:1 fw-e:1" "$POLICY" "$PAY"; hosts; agents; carried
for try in $(seq 25); do
	{
		control || echo 'delete table=0'
		for i in $(seq $((try % 4))); do echo "add priority=5,ip,nw_dst=10.9.$i.0/24,actions=in_port"; done
		echo 'add priority=0,actions=drop'
		echo 'add priority=10,udp,tp_dst=443,actions=in_port'
	} > filter.txt
	ofctl fw/cairn-waypoint add-flows filter.txt || broken "the filter was refused"
	sleep 0.5
	if [ $try = 25 ] || ! shows 'actions=drop' dump fw/cairn-waypoint; then break; fi
	ofctl fw/cairn-waypoint del-flows; sleep 1.1
	pass_all fw
done
sleep 5; dump fw/cairn-waypoint; send h-w; audit
[ "$DELIVERED" = 0 ] || bug "after try $try, $DELIVERED of 20 forbidden packets arrive"
shows 'actions=drop' dump fw/cairn-waypoint || bug "at try $try the operator's drop was taken away"
reaches h-w h-e dport=443 || bug "what the filter passes does not arrive"
right "the default drop stood each time"
