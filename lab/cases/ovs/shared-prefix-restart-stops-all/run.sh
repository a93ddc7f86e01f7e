#!/bin/bash
# Eight tenants have one prefix on eight ports of w, and their services fill Cairn's tables there. Six more are added, and find no room.
# Then ovs-vswitchd restarts. CONTROL=1: it restarts with no more added. Right: at least half of the services that had room carry again.
. "$(dirname "$0")/../lib.sh"; . "$LIB/probe.sh"
network "$WEST $EAST" "w-e:1"; host e 10.2.0.2; for i in {1..14}; do customer w t$i; done; agents
services() { local i; for i; do echo "--service s$i,10.2.0.0/24,w,e,from_port=t$i,to_port=host,to_vlan=$i,to_mac=$MAC"; done; }
count() { local i; CARRY=0; for i in {1..8}; do reaches h-t$i h-e@$i count=2 wait=0.1 && CARRY=$((CARRY + 1)); done; echo "$CARRY of the first 8 services deliver packets"; }
change $(services {1..8}); carrying 8; sleep 2; fill w
control || change $(services {9..14})
sleep 3; count; [ $CARRY -ge 8 ] || broken "the services do not carry"
! reaches h-t9 h-e@9 || broken "there is room for more"
end TERM vswitchd-w; vswitchd w; sleep 3; within 30 usable w e || broken "the link did not return"
within 25 reaches h-t1 h-e@1; count; ctl service status | sed -n 2p
[ $CARRY -ge 4 ] || bug "$CARRY services carry after the restart, where 8 did before"
right "$CARRY services carry"
