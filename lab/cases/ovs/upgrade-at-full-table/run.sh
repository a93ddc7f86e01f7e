#!/bin/bash
# w runs the last release, and its table 0 has no room at all when it is moved to Cairn's own bridge. The new agent dies, and the tenant's port is taken out and put
# in again. CONTROL=1: the table has no limit. RELEASED=FOLDER has the released programs.
# Right: a packet leaves by its own service's port, or not at all, and the service carries once the port is adopted again.
RELEASE=5be4ffd7; . "$(dirname "$0")/../../released.sh"
. "$(dirname "$0")/../lib.sh"; . "$LIB/probe.sh"; . "$LIB/upgrade.sh"
network "$WEST $EAST" "w-e:1"; hosts; own_port w uplink; agents
flow w 'priority=1,ip,actions=output:uplink'
change --service "red,10.2.0.0/24,w,e,$ENDS"; carried
control || limit w 0
new_controllers; finalize; move e
kept() { [ "$GOT" = 0 ] || bug "$1, $GOT packets that red's service is for left by another port"; }
during h-w h-uplink move w; kept "in the move"
agents; carried; probe h-w h-uplink; kept "after the move"
end KILL agent-w; replug w host; probe h-w h-uplink; kept "after the replug"
agent w; adopt w host tenant
within 30 arrives || bug "the service stays down"
right "none left by another port"
