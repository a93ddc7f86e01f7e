#!/bin/bash
# Promise (docs/design/forwarding.md): an agent "believes no older file" than the state whose serial is in the database.
# The service red joins two ports of w, whose agent is of the last release. As that is upgraded, its setting "state" is changed. Red is then removed.
# Later, while three controllers are down, the setting is rolled back and the new agent restarted.
# Right: red stays removed.
# Instead: the agent installs the rules of the old file, and 20 of 20 packets come to the port that red gave up, until a quorum is back.
# Cause: openState (agent/internal/bridge/state.go) believes any file with no serial, whatever the database has.
# CONTROL=1: w has the new agent from the start. RELEASED=FOLDER has the programs of 17bc9f12.
RELEASE=17bc9f12; . "$(dirname "$0")/../../released.sh"
. "$(dirname "$0")/../lib.sh"
PRESENT=$BIN BIN=$RELEASED
network "$WEST $EAST" "w-e:1"; customer w a; customer w b; BIN=$PRESENT; end TERM c{1..7}; controllers c{1..7}
control || BIN=$RELEASED agent w; agents
change --service "red,10.2.0.0/24,w,w,from_port=a,to_port=b,to_mac=$MAC"
within 30 reaches h-a h-b || broken "the service carries nothing"
cp w/agent.toml former.toml
end TERM agent-w; sed -i 's|/state"|/state2"|' w/agent.toml; agents; sleep 3
within 30 reaches h-a h-b || broken "the service did not return"
change --remove-service red; within 20 not reaches h-a h-b || broken "the service was not removed"; sleep 2
end KILL c5 c6 c7; sleep 1
end TERM agent-w; cp former.toml w/agent.toml
agent w; sleep 10; probe h-a h-b
[ "$GOT" = 0 ] || bug "10 s after the agent's start, the removed service carries $GOT of 20 packets"
right "the service stays removed"
