#!/bin/bash
# 41 services with no port start at w, whose table 0 is at its limit. w reboots, and gets five flows of the operator's before its agent starts.
# CONTROL=1: it gets none. Right: the fence returns and the link is usable, so that at most services lack room.
. "$(dirname "$0")/../lib.sh"; . "$LIB/probe.sh"
network "$WEST $EAST" "w-e:1" "" "$PAY $(for i in $(seq 40); do echo "s$i,172.16.$i.0/24,w,e"; done)"; hosts; agents
carrying 41; carried; sleep 2; fill w
end TERM agent-w vswitchd-w; within 20 not usable w e || broken "the link stayed up"
vswitchd w; control || flow w priority=1,ip,nw_dst=192.0.2.{1..5},actions=drop
agent w; within 30 usable w e && right "the link is usable"
ctl links; ctl route w e; ctl service status | sed -n 2p; dump w table=0 | grep -v 'nw_dst=' | cut -c1-120
bug "a sound link is down, and w has $(dump w table=0 | grep -c priority=65533) fences and $(dump w table=0 | grep -c 'priority=60024.*drop') drops"
