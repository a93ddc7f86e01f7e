#!/bin/bash
# A virtual machine's port has the fixed number 20 at w, and the manual's ingress filter. ovs-vswitchd restarts as in a reboot: the same flows are put back,
# and then the machine starts. CONTROL=1: it starts before the flows are back. Right: the packets of w's other host arrive again.
. "$(dirname "$0")/../lib.sh"; . "$LIB/probe.sh"
network "$WEST $EAST" "w-e:1" "" "$PAY"; hosts; space h-vm
machine() { veth w vm h-vm eth0; light h-vm eth0; plug w vm -- set Interface vm ofport_request=20; }
filter() { flow w 'table=250,priority=10,in_port=20,actions=drop' 'table=250,priority=20,in_port=20,ip,nw_src=10.1.0.0/24,actions=goto_table:251'; }
own() { dump w table=250,cookie=0/-1 | sort; }
machine; filter; agents; carried; sleep 2; before=$(own)
vsctl w del-port br0 vm; at w ip link del vm
end TERM vswitchd-w; vswitchd w
if control; then machine; sleep 3; filter; else filter; sleep 3; machine; fi
[ "$(own)" = "$before" ] || broken "the filter differs"
within 30 reaches h-vm h-e || broken "the service did not return"
within 15 arrives; send h-w; audit; grep ERROR agent-w.log | tail -1
[ "$DELIVERED" = 20 ] || bug "table 250 holds the same flows again, and its misses are still dropped"
right "the service carries again"
