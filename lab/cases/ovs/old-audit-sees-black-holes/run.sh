#!/bin/bash
# The controllers and agents are new, and one cairnctl is still the last release's. The service pay carries, through an ingress filter.
# CONTROL=1: it is the new cairnctl. RELEASED=FOLDER has the released programs. Right: the old audit reports no fault.
RELEASE=5be4ffd7; . "$(dirname "$0")/../../released.sh"
. "$(dirname "$0")/../lib.sh"; . "$LIB/probe.sh"
[ -x "$RELEASED/cairnctl" ] || broken "RELEASED names no programs"
network "$WEST $EAST" "w-e:1"; host w 10.1.0.2 --filtered; host e 10.2.0.2; flow w/cairn-ingress priority=10,tcp,tp_dst=23,actions=drop priority=0,actions=in_port
agents; change --service "$PAY,$ENDS"; carried; sleep 3
audit; [ "$AUDIT" = 0 ] || broken "the new audit finds a fault"
control || BIN=$RELEASED
ctl trace pay; audit
[ "$AUDIT" != 1 ] || bug "the released audit reports a fault in a sound network"
right "the released audit reports no fault"
