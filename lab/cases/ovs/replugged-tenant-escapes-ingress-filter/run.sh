#!/bin/bash
# The manual's ingress filter stops the tenant red from spoofing its source address. Red's port is taken out of the bridge and put in again, as when
# a virtual machine restarts. CONTROL=1: the port stays. Right: no spoofed packet arrives.
. "$(dirname "$0")/../lib.sh"; . "$LIB/probe.sh"
network "$WEST $EAST" "w-e:1"; hosts; agents
change --service "red,10.2.0.0/24,w,e,from_port=host,from_vlan=100,to_port=host,to_mac=$MAC"; carrying 1
flow w 'table=250,priority=20,in_port=host,dl_vlan=100,ip,nw_src=10.1.0.0/24,actions=goto_table:251' 'table=250,priority=10,in_port=host,actions=drop'
sleep 3; within 10 reaches h-w h-e "$(tag 100)" || broken "the service carries nothing"
! reaches h-w h-e "$(tag 100)" src=10.66.0.1 || broken "the filter stops nothing"
control || { vsctl w del-port br0 host; vsctl w add-port br0 host; }
sleep 5; probe h-w h-e "$(tag 100)" src=10.66.0.1; echo "$GOT of 20 spoofed packets arrived"
dump w table=250; audit
[ "$GOT" = 0 ] || bug "the service followed the port to its new number and the filter did not, so $GOT of 20 spoofed packets arrived"
right "no spoofed packet arrived"
