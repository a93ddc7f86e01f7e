#!/bin/bash
# The port of w's link to e is "protected". The service pay takes that link, and must avoid the switch a, which the backup for another service on it crosses.
# CONTROL=1: pay has no constraint. Right: pay carries its packets, or is not said to.
. "$(dirname "$0")/../lib.sh"; . "$LIB/probe.sh"
network "$WEST a,west,core $EAST" "w-e:1 w-a:1 a-e:1"; hosts; vsctl w set Port e protected=true; agents
control || avoid=,avoid_switches=a
change --service "$PAY,$ENDS$avoid" --service "other,10.3.0.0/24,w,e,$ENDS"; carrying 2
within 20 has_backup w || broken "the link has no backup"; sleep 3
send h-w; ctl service status | tee status; ctl trace pay | tail -1; audit
[ "$DELIVERED" = 20 ] || ! grep -q 'carrying 2' status || bug "pay loses every packet, its status is carrying, and audit exits with $AUDIT"
right "the status agrees with the packets"
