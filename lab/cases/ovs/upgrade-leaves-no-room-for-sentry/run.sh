#!/bin/bash
# The last release carries the tenant red through the firewall. Table 0 of w has room for two more flows when the switches are moved to Cairn's own bridge.
# Later w's agent dies, and the tenant's port is taken out and put in again. CONTROL=1: there is room for four.
# RELEASED=FOLDER has the released programs. Right: a packet leaves by its own service's port, or not at all.
RELEASE=5be4ffd7; . "$(dirname "$0")/../../released.sh"
. "$(dirname "$0")/../lib.sh"; . "$LIB/probe.sh"; . "$LIB/upgrade.sh"
network "$WEST $FW $EAST" "w-fw:1 fw-e:1" "$POLICY"; hosts; own_port w uplink; agents
flow w 'priority=1,ip,actions=output:uplink'
change --service "red,10.2.0.0/24,w,e,$ENDS"; carried
control && room=4 || room=2
vsctl w -- --id=@t create Flow_Table "flow_limit=$(($(dump w table=0 | wc -l) + room))" overflow_policy=refuse -- set Bridge br0 flow_tables=0=@t > /dev/null
new_controllers; finalize
during h-w h-uplink move w; [ "$GOT" = 0 ] || bug "in the move, $GOT packets that red's service is for left by another port"
move fw; move e; pass_all fw; agents; carried; audit
end KILL agent-w; replug w host
probe h-w h-uplink; echo "$GOT of red's 20 packets left by the uplink"
[ "$GOT" = 0 ] || bug "$GOT packets that red's service is for left by another port"
right "none left by another port"
