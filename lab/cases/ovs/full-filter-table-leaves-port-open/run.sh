#!/bin/bash
# w has an ingress filter against spoofing, for the port "a", and the filter's table is at its flow limit. The port is taken out of the bridge and
# put in again, so it has a new number. Later it is adopted again. CONTROL=1: the table has room.
# Right: no spoofed packet is delivered.
. "$(dirname "$0")/../lib.sh"; . "$LIB/probe.sh"
network "$WEST $EAST" "w-e:1"; customer w a --filtered; customer e c
its=$(from_port w a); flow w/cairn-ingress priority=20,$its,ip,nw_src=10.1.0.0/24,actions=in_port priority=10,$its,actions=drop priority=0,actions=in_port
agents; change --service "red,10.2.0.0/24,w,e,from_port=a,to_port=c,to_mac=$MAC"; carrying 1
within 20 reaches h-a h-c && ! reaches h-a h-c src=10.66.0.1 || broken "the filter does not work"
control || limit w/cairn-ingress 0
replug w a
sleep 5; probe h-a h-c src=10.66.0.1; echo "$GOT of 20 spoofed packets arrived"; audit; grep ERROR agent-w.log | tail -2
[ "$GOT" = 0 ] || bug "the port has left its filter behind, and its service follows it"
adopt w a tenant --filtered; within 20 reaches h-a h-c || bug "the port stays shut though it is adopted again"
! reaches h-a h-c src=10.66.0.1 || bug "the adopted port has escaped its filter"
right "no spoofed packet was delivered"
