#!/bin/bash
# The firewall's agent only reports, and reports the filter in the operator's bridge. ovs-vswitchd restarts, which loses the filter. The links are then adopted, and the agent
# is started to carry services. CONTROL=1: it carries services from the start. Right: nothing passes until the filter is back.
. "$(dirname "$0")/../lib.sh"; . "$LIB/probe.sh"
control || UNADOPTED=fw
NO_FILTER=1 network "$WEST $FW $EAST" "w-fw:1 fw-e:1" "$POLICY" "$PAY"; hosts
filter() { flow "$1" priority=0,actions=drop "priority=10,udp,tp_dst=443,actions=$2"; }
if control; then filter fw/cairn-waypoint in_port; else filter fw output:e; agent fw --report-only; fi
agents; control || reported fw; sleep 3
end KILL vswitchd-fw; vswitchd fw; end TERM agent-fw
UNADOPTED=; adopt fw w link; adopt fw e link; agents; sleep 6
send h-w; audit
[ "$DELIVERED" = 0 ] || bug "a firewall whose agent had seen its filter passed $DELIVERED of 20 packets without it"
filter fw/cairn-waypoint in_port; within 20 reaches h-w h-e dport=443 || broken "the service carries nothing"
right "the lost filter dropped all"
