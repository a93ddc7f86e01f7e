#!/bin/bash
# While red's host sends, one ovs-vsctl command at e deletes red's last port from Cairn's bridge and adds another customer's, which gets a new number. e's agent runs.
# That is done three times. SAME=1: the new port asks for the old number. CONTROL=1: it is added two seconds later.
# Right: the new port gets none of red's packets.
. "$(dirname "$0")/../lib.sh"
network "$WEST $EAST" "w-e:1"; hosts; agents
change --service "red,10.2.0.0/24,w,e,from_port=host,to_port=host,to_mac=$MAC"
# numbers PORT: its numbers at e, as OPENFLOW/DATAPATH
numbers() { appctl e dpif/show | sed -nE "s|^ *$1 ([0-9/]+):.*|\1|p"; }
leaked=0
for port in blue1 blue2 blue3; do
	carried; space h-$port; veth e $port h-$port eth0; light h-$port eth0; light e $port
	old=$(numbers host)
	python3 "$LIB/stream.py" "$W/ns" h-w h-$port 4 2000 > stream.out 2> /dev/null & PID[stream]=$!
	sleep 1.5
	if control; then vsctl e del-port cairn host; sleep "${PAUSE:-2}"; vsctl e add-port cairn $port
	else vsctl e del-port cairn host -- add-port cairn $port ${SAME:+-- set Interface $port ofport_request=${old%/*}}; fi
	wait "${PID[stream]}"; unset 'PID[stream]'
	read -r sent lost _ < stream.out || broken "no stream was sent"
	echo "red's port had the numbers $old, and $port has $(numbers $port): it got $((sent - lost)) of red's $sent packets"
	leaked=$((leaked + sent - lost)); adopt e host tenant
done
[ $leaked = 0 ] || bug "$leaked of red's packets were delivered to other customers' new ports"
right "no new port got any of red's packets"
