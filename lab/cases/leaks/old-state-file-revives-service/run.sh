#!/bin/bash
# Promise (docs/design/forwarding.md): a removed service's "old rules are removed at once, since a port may have passed to another customer", and
# "an agent never installs an older decision after a newer one".
# The service red joins two ports of w. The setting "state" in w's agent.toml is changed, and the agent restarted. Red is then removed, and its packets stop.
# Later, while three controllers are down, the setting is rolled back and the agent restarted.
# Right: red stays removed.
# Instead: the agent installs the rules of the old file, and 20 of 20 packets come to the port that red gave up, until a quorum is back.
# Cause: stateFile.read in agent/internal/bridge/state.go believes any file of the present boot. Nothing ties it to the bridge, whose flows are newer.
# CONTROL=1: the agent is restarted with the setting as it is.
export CASES=${CASES:-$(realpath "${2:-.}")/lab/cases}
. "$CASES/ovs/lib.sh" || exit 2; . "$LIB/probe.sh"
network "$WEST $EAST" "w-e:1"; customer w a; customer w b; agents
change --service "red,10.2.0.0/24,w,w,from_port=a,to_port=b,to_mac=$MAC"
within 30 reaches h-a h-b || broken "the service carries nothing"
cp w/agent.toml former.toml
end TERM agent-w; sed -i 's|/state"|/state2"|' w/agent.toml; agents; sleep 3
within 30 reaches h-a h-b || broken "the service did not return"
change --remove-service red; within 20 not reaches h-a h-b || broken "the service was not removed"; sleep 2
end KILL c5 c6 c7; sleep 1
end TERM agent-w; control || cp former.toml w/agent.toml
agent w; sleep 10; probe h-a h-b
[ "$GOT" = 0 ] || bug "10 s after the agent's start, the removed service carries $GOT of 20 packets"
right "the service stays removed"
