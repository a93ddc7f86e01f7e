#!/bin/bash
# 41 services with no port start at w, whose tables are at their limits. w reboots, and before its agent starts a script adds five flows to the operator's bridge, and to
# each of Cairn's tables as many of the five as fit. CONTROL=1: it adds none. Right: the link is usable again, so that at most services lack room.
. "$(dirname "$0")/../lib.sh"; . "$LIB/probe.sh"
network "$WEST $EAST" "w-e:1" "" "$PAY $(for i in $(seq 40); do echo "s$i,172.16.$i.0/24,w,e"; done)"; hosts; agents
carrying 41; carried; sleep 2; fill w
end TERM agent-w vswitchd-w; rm -f w/state; within 20 not usable w e || broken "the link stayed up"
vswitchd w
if ! control; then
	flow w priority=1,ip,nw_dst=192.0.2.{1..5},actions=drop
	for f in table={0..11},priority=1,ip,nw_dst=192.0.2.{1..5},actions=drop; do ofctl w/cairn add-flow $f 2> /dev/null; done
	shows 192.0.2.1 dump w/cairn table=0 || broken "no flow was added"
fi
agent w; within 30 usable w e && right "the link is usable"
ctl links; ctl route w e; ctl service status | sed -n 2p; dump w/cairn table=0
bug "a sound link is down"
