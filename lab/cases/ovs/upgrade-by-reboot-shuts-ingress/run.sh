#!/bin/bash
# w runs the released agent, and has an ingress filter that drops Telnet. Its machine reboots into the new agent, and the same filter is put back.
# CONTROL=1: the new agent has run once before the reboot. RELEASED=FOLDER has the released programs. Right: the service carries again.
# With no RELEASED, the agent of 13b75d06 is built from the checkout's history, before the case leaves the network.
. "$(dirname "$0")/../../released.sh"
. "$(dirname "$0")/../lib.sh"; . "$LIB/probe.sh"
[ -x "$RELEASED/cairn-agent" ] || broken "RELEASED names no programs"
network "$WEST $EAST" "w-e:1" "" "$PAY"; hosts
filter() { flow w 'table=250,priority=10,tcp,tp_dst=23,actions=drop'; }
filter; BIN=$RELEASED agent w; agents; carried; sleep 2
control && { end TERM agent-w; agent w; sleep 3; }
end TERM agent-w vswitchd-w; vswitchd w; filter; agent w
within 30 shows push_mpls dump w table=0 || broken "the rule did not return"; laid
within 15 arrives; send h-w; audit; grep ERROR agent-w.log | tail -1
[ "$DELIVERED" = 20 ] || bug "the same filter is back, and the bridge drops all that it should pass"
right "the service carries again"
