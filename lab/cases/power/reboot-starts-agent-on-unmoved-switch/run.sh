#!/bin/bash
# Promise (docs/operating/moving-a-switch.md): "On a switch that has not been moved, the new agent exits and names this command, and so does `port adopt`."
# A service of the earlier release crosses the firewall fw. The package is installed and the upgrade finalized. Before its move, fw reboots, and so starts the new agent.
# Right: the agent exits, and names 'cairn-agent move'.
# Instead: it runs with no link, and advises 'port adopt --role link'. That is not refused, and takes the link from the operator's bridge with no twin.
# Cause: Leftovers.Carried (agent/internal/move/leftovers.go) knows an old switch by its flows, which a reboot takes, or by the database's
# keys for services that start there. A waypoint, an egress and a transit switch have no such key.
# CONTROL=1: only the agent is restarted. RELEASED=FOLDER has the programs of 5be4ffd7, which are otherwise built from the checkout.
RELEASE=5be4ffd7
. "$(dirname "$0")/../../released.sh"
. "$(dirname "$0")/../../ovs/lib.sh" || exit 2; . "$LIB/upgrade.sh"; . "$LIB/../power/lib.sh"
network "$WEST $FW $EAST" "w-fw:1 fw-e:1" "$POLICY" "$PAY"; hosts; agents; carried
new_controllers; finalize
end TERM agent-fw; EARLIER=; echo "state = \"$W/fw/state\"" >> fw/agent.toml; : > agent-fw.log
if control; then agent fw; else end TERM {vswitchd,ovsdb}-fw; power_on fw; fi
within 10 not alive agent-fw; cat agent-fw.log
if alive agent-fw; then
	admin fw port adopt w --role link && adopted=", and 'port adopt' takes its link with no twin"
	bug "after a reboot the new agent runs on a switch that has not been moved$adopted"
fi
grep -q 'cairn-agent move' agent-fw.log || broken "the agent ended for another reason"
right "the agent exits, and names the move"
