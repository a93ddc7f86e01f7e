#!/bin/bash
# An ingress filter stops the tenant red from spoofing. So that red is never unfiltered, the operator writes it first, and then adopts the port.
# Later the port is taken out of the bridge and put in again, and gets another number. CONTROL=1: the port comes before its filter.
# Right: no spoofed packet arrives.
. "$(dirname "$0")/../lib.sh"; . "$LIB/probe.sh"
network "$WEST $EAST" "w-e:1"; hosts; agents; guest w red
port() { adopt w red tenant --filtered; sleep 1; }
port; its=$(from_port w red); release w red # This shows the address that the port will have.
filter() { flow w/cairn-ingress priority=20,$its,ip,nw_src=10.1.0.0/24,actions=in_port priority=10,$its,actions=drop priority=0,actions=in_port; sleep 1; }
if control; then port; filter; else filter; port; fi
change --service "red,10.2.0.0/24,w,e,from_port=red,to_port=host,to_mac=$MAC"; carrying 1
within 10 reaches h-red h-e || broken "the service carries nothing"
! reaches h-red h-e src=10.66.0.1 || broken "the filter stops nothing"
replug w red
sleep 5; probe h-red h-e src=10.66.0.1; echo "$GOT of 20 spoofed packets arrived"; audit
[ "$GOT" = 0 ] || bug "the port left its filter behind, so $GOT of 20 spoofed packets arrived"
port; within 10 reaches h-red h-e || bug "the port stays shut though it is adopted again"
! reaches h-red h-e src=10.66.0.1 || bug "the adopted port has escaped its filter"
right "no spoofed packet arrived"
