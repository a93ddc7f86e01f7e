#!/bin/bash
# A ring with no quorum. ovs-vswitchd of e stands still for 80 ms, which is a false alarm of BFD. The agent of w is killed
# during it, and the link w-e is cut later. CONTROL=1: there is no stall.
# Right: the packets take the backup.
. "$(dirname "$0")/../lib.sh"
network "$WEST $EAST m,west,core" "w-m:10 m-e:10 w-e:10" "" $PAY; hosts; agents; carried
within 30 has_backup w || broken "w has no backup"
sleep 4; end KILL c1 c2 c3
control || { kill -STOP "${PID[vswitchd-e]}"; sleep 0.08; kill -CONT "${PID[vswitchd-e]}"; }
sleep 0.15; end KILL agent-w
sleep 4; arrives || broken "the agent's death alone stops the packets"
at e ip link set dev w down
within 3 arrives || bug "the cut takes no backup"
right "the packets take the backup"
