#!/bin/bash
# The port of w's link to e is "protected", and no other port is. The service pay takes that link, and must avoid the switch a, which the link's bypass crosses.
# So w exempts it. CONTROL=1: pay has no constraint. Right: pay carries its packets, or is not said to.
. "$(dirname "$0")/../lib.sh"; . "$LIB/probe.sh"
network "$WEST a,west,core $EAST" "w-e:1 w-a:1 a-e:1"; hosts; vsctl w set Port e protected=true; agents
control || avoid=,avoid_switches=a
change --service "$PAY,from_port=host,to_port=host,to_mac=$MAC$avoid"; carrying 1
within 20 shows group: dump w table=253 || broken "the link has no bypass"; sleep 3
send h-w; ctl service status | tee status; ctl trace pay | tail -1; audit
[ "$DELIVERED" = 20 ] || ! grep -q 'carrying 1' status || bug "pay loses every packet, its status is carrying, and audit exits with $AUDIT"
right "the status agrees with the packets"
