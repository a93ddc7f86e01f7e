#!/bin/bash
# A container is attached to e in a usual way: an internal port is adopted, and moved into its network namespace. CONTROL=1: it is attached by a veth pair.
# Right: if the service's packets arrive, its status does not say that it is down, and audit finds no black hole.
. "$(dirname "$0")/../lib.sh"; . "$LIB/probe.sh"
network "$WEST $EAST" "w-e:1"; customer w a
if control; then customer e c; else
	space h-c; vsctl e add-port br0 c -- set Interface c type=internal; adopt e c tenant
	at e ip link set dev c netns "$W/ns/h-c" name eth0 || broken "the port was not moved"; light h-c eth0
fi
agents; change --service "red,10.2.0.0/24,w,e,from_port=a,to_port=c,to_mac=$MAC"
within 20 reaches h-a h-c || broken "the service carries nothing"
sleep 5; probe h-a h-c; echo "$GOT of 20 packets arrived"; ctl service status | tee status; audit
[ "$GOT" -gt 0 ] || broken "the service has stopped"
grep -q 'carrying 1' status && [ "$AUDIT" != 1 ] || bug "the packets arrive, but the service is called down, or a black hole"
right "the status and the packets agree"
