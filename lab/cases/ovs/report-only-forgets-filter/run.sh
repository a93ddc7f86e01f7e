#!/bin/bash
# The firewall's agent only reports, and reports its filter. ovs-vswitchd restarts, which loses the filter. The agent is then started to carry services.
# CONTROL=1: it carries services from the start. Right: an agent has seen a filter, so the empty table drops.
. "$(dirname "$0")/../lib.sh"; . "$LIB/probe.sh"
network "$WEST $FW $EAST" "w-fw:1 fw-e:1" "$POLICY" "$PAY"; hosts
flow fw 'table=1,priority=0,reg13=1,actions=drop' 'table=1,priority=10,reg13=1,tcp,tp_dst=443,actions=goto_table:251'
control || agent fw --report-only
agents; reported fw; sleep 3
end KILL vswitchd-fw; vswitchd fw; end TERM agent-fw; agents; carrying 1; sleep 3
send h-w; audit
[ "$DELIVERED" = 0 ] || bug "a firewall whose agent had seen its filter passed $DELIVERED of 20 packets without it"
right "the lost filter dropped all"
