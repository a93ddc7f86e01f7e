#!/bin/bash
# 20 tenants' services start at w and fill Cairn's tables there. Three more are added, find no room, and are down. Then ovs-vswitchd restarts.
# CONTROL=1: it restarts with no more added. Right: at least half of the services that had room carry again.
. "$(dirname "$0")/../lib.sh"; . "$LIB/probe.sh"
network "$WEST $EAST" "w-e:1"; hosts; agents
services() { local i; for i; do echo "--service s$i,10.2.$i.0/24,w,e,from_port=host,to_port=host,to_mac=$MAC"; done; }
count() { local i; CARRY=0; for i in {1..23}; do reaches h-w h-e dst=10.2.$i.2 count=2 wait=0.1 && CARRY=$((CARRY + 1)); done; echo "$CARRY services deliver packets"; }
change $(services {1..20}); carrying 20; sleep 2; fill w
control || change $(services 21 22 23)
sleep 3; count; [ $CARRY = 20 ] || broken "the services that carry are not the first 20"
end TERM vswitchd-w; vswitchd w; sleep 3; within 30 usable w e || broken "the link did not return"
within 30 shows 'carrying [12][0-9]' ctl service status; count; ctl service status | sed -n 2p
[ $CARRY -ge 10 ] || bug "$CARRY services carry after the restart, where 20 did before"
right "$CARRY services carry"
