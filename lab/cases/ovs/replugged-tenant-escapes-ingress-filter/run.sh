#!/bin/bash
# An ingress filter stops the tenant red from spoofing its source address. Red's port is taken out of the bridge and put in again, as when
# a virtual machine restarts. Then it is adopted again, with no word of the filter. CONTROL=1: the port stays. Right: no spoofed packet arrives.
. "$(dirname "$0")/../lib.sh"; . "$LIB/probe.sh"
network "$WEST $EAST" "w-e:1"; hosts; adopt w host tenant --filtered; agents
change --service "red,10.2.0.0/24,w,e,from_port=host,from_vlan=100,to_port=host,to_mac=$MAC"
flow w/cairn-ingress "priority=20,$(from_port w host),dl_vlan=100,ip,nw_src=10.1.0.0/24,actions=in_port" "priority=10,$(from_port w host),actions=drop" priority=0,actions=in_port
carrying 1
sleep 3; within 10 reaches h-w h-e "$(tag 100)" || broken "the service carries nothing"
! reaches h-w h-e "$(tag 100)" src=10.66.0.1 || broken "the filter stops nothing"
control || replug w host
sleep 5; probe h-w h-e "$(tag 100)" src=10.66.0.1; echo "$GOT of 20 spoofed packets arrived"
audit
[ "$GOT" = 0 ] || bug "the service followed the port to its new number and the filter did not, so $GOT of 20 spoofed packets arrived"
control || adopt w host tenant
within 20 reaches h-w h-e "$(tag 100)" || broken "the service does not return"
! reaches h-w h-e "$(tag 100)" src=10.66.0.1 || bug "the port was adopted again, and left its filter behind: $GOT of 20 spoofed packets arrived"
right "no spoofed packet arrived"
