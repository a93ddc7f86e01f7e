#!/bin/bash
# w runs the last release, and has an ingress filter that drops UDP port 23. Its machine reboots into the new release and is moved, and the filter is put back, in its new bridge.
# CONTROL=1: it is moved before the reboot. RELEASED=FOLDER has the released programs. Right: nothing passes unfiltered, and the service carries again.
RELEASE=5be4ffd7; . "$(dirname "$0")/../../released.sh"
. "$(dirname "$0")/../lib.sh"; . "$LIB/probe.sh"; . "$LIB/upgrade.sh"
network "$WEST $EAST" "w-e:1"; hosts
flow w table=250,priority=10,udp,tp_dst=23,actions=drop
agents; change --service "$PAY,$ENDS"; carried; sleep 2
new_controllers; finalize; move e
! control || { move w; sleep 3; }
end TERM agent-w vswitchd-w; rm -f w/state; vswitchd w
control || move w
agents; within 30 shows 'encap\(nsh' dump w/cairn || broken "the rule did not return"
held() { ! reaches h-w h-e dport=23 || bug "$GOT of 20 packets that the filter dropped arrive"; }
held; flow w/cairn-ingress priority=10,udp,tp_dst=23,actions=drop priority=0,actions=in_port
within 15 arrives; send h-w; audit; grep ERROR agent-w.log | tail -1
[ "$DELIVERED" = 20 ] || bug "the filter is back, and the bridge drops all that it should pass"
held
right "the service carries again"
