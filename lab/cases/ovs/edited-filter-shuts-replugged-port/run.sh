#!/bin/bash
# w's ingress filter lets its host use two source prefixes. The host's port is taken out and put in again, and is adopted again, as the manual says.
# Later the operator takes the second prefix away. CONTROL=1: the port stays. Right: packets from the first prefix still arrive.
. "$(dirname "$0")/../lib.sh"; . "$LIB/probe.sh"
network "$WEST $EAST" "w-e:1"; host w 10.1.0.2 --filtered; host e 10.2.0.2; agents; change --service "$PAY,$ENDS"
its=$(from_port w host); flow w/cairn-ingress priority=0,actions=in_port priority=10,$its,actions=drop priority=20,$its,ip,nw_src=10.{1,5}.0.0/24,actions=in_port; carried
control || { replug w host; sleep 1; adopt w host tenant --filtered; }
carried; sleep 2; reaches h-w h-e src=10.5.0.2 || broken "the second prefix does not pass"
ofctl w/cairn-ingress del-flows ip,nw_src=10.5.0.0/24 || broken "the flow was not deleted"
sleep 2; within 8 arrives; send h-w; audit; grep ERROR agent-w.log | tail -1
[ "$DELIVERED" = 20 ] || bug "the port is shut, though its filter passes these packets"
! reaches h-w h-e src=10.5.0.2 || bug "the second prefix still passes"
right "the port stays open"
