#!/bin/bash
# One ovs-vsctl command swaps the tenant red's first port for a stranger's, which is sending to red's prefix. The agent runs.
# CONTROL=1: the stranger's port is added, and red's stays. Right: in ten swaps none of the stranger's packets comes to red's far end.
. "$(dirname "$0")/../lib.sh"; . "$LIB/probe.sh"
network "$WEST $FW $EAST" "w-fw:1 fw-e:1" "$POLICY"; hosts; agents
change --service "red,10.2.0.0/24,w,e,from_port=host,to_port=host,to_mac=$MAC"; carried
swap() {
	probe h-w h-e count=3 wait=0 # The datapath caches red's way.
	if control; then vsctl w add-port cairn "$1"; else vsctl w del-port cairn host -- add-port cairn "$1"; fi
}
for p in s{1..10}; do
	space "h-$p"; veth w "$p" "h-$p" eth0; light "h-$p" eth0; light w "$p"
	during "h-$p" h-e swap "$p"
	[ "$GOT" = 0 ] || bug "$GOT packets of the stranger $p entered red's service"
	adopt w host tenant; carried
done
right "no stranger's packet entered red's service"
