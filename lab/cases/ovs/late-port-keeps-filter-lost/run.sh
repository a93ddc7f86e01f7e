#!/bin/bash
# A virtual machine's port at w has an ingress filter against spoofing, which passes w's other host. ovs-vswitchd restarts as in a reboot: the same filter is put back,
# and then the machine starts. CONTROL=1: it starts before the filter is back. Right: the packets of w's other host arrive again.
. "$(dirname "$0")/../lib.sh"; . "$LIB/probe.sh"
network "$WEST $EAST" "w-e:1"; host w 10.1.0.2 --filtered; host e 10.2.0.2; space h-vm
start() { veth w vm h-vm eth0; light h-vm eth0; adopt w vm tenant --filtered; }
filter() { flow w/cairn-ingress priority=0,actions=in_port priority=10,$its,actions=drop priority=20,$its,ip,nw_src=10.1.0.0/24,actions=in_port; }
start; its=$(from_port w vm); filter; agents; change --service "$PAY,$ENDS" --service "vm,10.2.0.0/24,w,e,from_port=vm,to_port=host,to_mac=$MAC"; carried; sleep 2
vsctl w del-port vm; at w ip link del vm
end TERM vswitchd-w; vswitchd w
if control; then start; sleep 3; filter; else filter; sleep 3; start; fi
within 30 reaches h-vm h-e || bug "the machine's service did not return"
within 15 arrives; send h-w; audit; grep ERROR agent-w.log | tail -1
[ "$DELIVERED" = 20 ] || bug "the filter has the same flows again, and still passes nothing"
right "the service carries again"
