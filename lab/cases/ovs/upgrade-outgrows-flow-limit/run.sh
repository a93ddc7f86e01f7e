#!/bin/bash
# needs: cores=2 seconds=50
# Promise (CHANGELOG.md, operating/upgrade.md, reference/bridges.md): the upgrade is rolling, and a full table costs only what does not fit.
# Each table of the firewall's bridge cairn is limited to 128 flows. Under 17bc9f12 the fullest has about 70, and the service carries. The controllers and then that agent are upgraded.
# Right: the service still carries.
# Instead: the switch takes no services at all. Its status is not_forwarding, not table_full.
# Cause: the fixed flows of table 5 grow from 56 to 140 (inspectFlows in internal/switches/pipeline/fragments.go), and table 0 grows by one for each twin. The old flows are removed,
# not all the new ones fit, and with the base part lacking the agent no longer reports Forwards.
# CONTROL=1: the agent restarts with the old program.
# RELEASED=FOLDER has the programs of 17bc9f12. Otherwise they are built from the checkout's history.
RELEASE=17bc9f12; . "$(dirname "$0")/../../released.sh"
. "$(dirname "$0")/../../use/lib.sh"
PRESENT=$BIN BIN=$RELEASED
network "$WEST $FW $EAST" "w-fw:1 fw-e:1" "$POLICY"
customer w host h-w; customer e host h-e
for t in {0..31}; do limits+=(-- "--id=@t$t" create Flow_Table flow_limit=128 overflow_policy=refuse -- set Bridge cairn "flow_tables:$t=@t$t"); done
vsctl fw "${limits[@]}" > /dev/null; agents
change --service pay,10.2.0.0/24,w,e,$ENDS
within 30 reaches 10.2.0.2 && within 30 carrying pay || broken "pay does not carry"

BIN=$PRESENT
for c in c{1..7}; do end TERM $c; controllers $c; sleep 0.5; within 30 shows '2 more may fail' ctl status || broken "the cluster is not well"; done
say "the firewall's agent restarts"; ! control || BIN=$RELEASED
restarted() { [ "$(grep -c "saved this agent's start" agent-fw.log)" -ge 2 ]; }
end TERM agent-fw; agent fw; within 30 restarted || broken "the agent did not start"
sleep 3
if ! within 15 reaches 10.2.0.2 || ! within 10 carrying pay; then
	ctl service status; ctl switch fw; frames h-w 10.2.0.2 h-e; grep -m 1 refuses agent-fw.log
	bug "the upgrade of an agent whose tables had room to spare has stopped its service"
fi
right "the service carries"
