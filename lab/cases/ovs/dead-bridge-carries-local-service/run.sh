#!/bin/bash
# A service starts and ends at w. Then w's ovs-vswitchd is killed, and its agent goes on. CONTROL=1: nothing is killed.
# Right: status and trace say that the service delivers only while its packets arrive.
. "$(dirname "$0")/../lib.sh"; . "$LIB/probe.sh"
network "$WEST $EAST" "w-e:1"; host w 10.1.0.2; customer w near; agents
change --service "local,10.2.0.0/24,w,w,from_port=host,to_port=near,to_mac=$MAC"; carrying 1
within 20 reaches h-w h-near || broken "the service carries nothing"
control || end KILL vswitchd-w
reaches h-w h-near && count=1 || count=0
within 15 shows "carrying $count\b" ctl service status || bug "$GOT packets arrive, and status says: $(ctl service status | sed -n 2p)"
[ $count = 1 ] || ! shows '^delivered' ctl trace local || bug "no packet arrives, and trace says that they do"
control || vswitchd w
within 20 reaches h-w h-near && within 15 shows 'carrying 1\b' ctl service status || bug "the service did not return with the bridge"
right "status follows the packets"
