#!/bin/bash
# Promise: with no quorum rules stay, an agent that restarts within 10 s needs no quorum, and neither does a restart of ovs-vswitchd.
# Only a reboot or a lost state file is said to need the controllers. Three of seven controllers are down. At the transit switch m the agent is stopped,
# ovs-vswitchd is restarted, and the agent is started, all in about a second, as for an upgrade of Open vSwitch. The state file is whole.
# Right: the service carries again within seconds.
# Instead: m's gates stay shut, and every service over m is down, until a quorum is back.
# Cause: the state file (agent/internal/bridge/state.go) keeps rules, adjacencies and tickets, but each link's neighbour is kept only in a note in the bridge's
# flows (ports.restore in links.go), which the restart has emptied. With no neighbour and no readable plan, gates.vouch (internal/switches/reporter/gates.go) opens nothing.
# CONTROL=1: the same two restarts, one after the other.
export CASES=${CASES:-$(realpath "${2:-.}")/lab/cases}
. "$CASES/ovs/lib.sh" || exit 2; . "$LIB/probe.sh"
network "$WEST $EAST m,west,core" "w-m:10 m-e:10"
customer w a; customer e c; agents
change --service "red,10.2.0.0/24,w,e,from_port=a,to_port=c,to_mac=$MAC"; carrying 1
within 20 reaches h-a h-c || broken "the service carries nothing"
end KILL c1 c2 c3; sleep 1
if control; then
	end TERM vswitchd-m; vswitchd m; within 20 reaches h-a h-c; end TERM agent-m; agent m; sleep 2
else
	end TERM agent-m; end TERM vswitchd-m; vswitchd m; agent m
fi
within 30 reaches h-a h-c && right "the service carries again with no quorum"
alive agent-m || broken "the agent has ended"
say "nothing arrives"; gates m
controllers c1 c2 c3; within 60 reaches h-a h-c || broken "even with a quorum nothing arrives"
say "with a quorum it carries again"
bug "a restart of both the agent and ovs-vswitchd left the switch's gates shut for as long as there was no quorum"
