#!/bin/bash
# ovs-vswitchd dies at both ends of a service's only link, as on a machine with two bridges. Both agents run, and report the link down.
# CONTROL=1: only one dies. Right: the service counts as down.
. "$(dirname "$0")/../lib.sh"
network "$WEST $EAST" "w-e:1"; hosts; agents
change --service "red,10.2.0.0/24,w,e,from_port=host,to_port=host,to_mac=$MAC"; carried; sleep 2
control || kill -KILL "${PID[vswitchd-w]}"; end KILL vswitchd-e
sleep 15; send h-w; [ "$DELIVERED" = 0 ] || broken "packets still arrive"
ctl link w e; ctl service status; ctl trace red | tail -1; audit
shows 'down 1' ctl service status || bug "15 s after both bridges died and their link was reported down, the service counts as carrying"
right "the service is down"
