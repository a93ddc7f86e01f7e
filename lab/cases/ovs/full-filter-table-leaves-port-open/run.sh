#!/bin/bash
# w has the manual's ingress filter against spoofing, for the port "a", and its table 250 is at its flow limit. The port is taken out of the bridge and
# put in again, so it has a new number. CONTROL=1: the table has room.
# Right: no spoofed packet is delivered.
. "$(dirname "$0")/../lib.sh"; . "$LIB/probe.sh"
network "$WEST $EAST" "w-e:1"; customer w a; customer e c
flow w 'table=250,priority=20,in_port=a,ip,nw_src=10.1.0.0/24,actions=goto_table:251' 'table=250,priority=10,in_port=a,actions=drop'
agents; change --service "red,10.2.0.0/24,w,e,from_port=a,to_port=c,to_mac=$MAC"; carrying 1
within 20 reaches h-a h-c && ! reaches h-a h-c src=10.66.0.1 || broken "the filter does not work"
control || vsctl w -- --id=@t create Flow_Table "flow_limit=$(dump w table=250 | wc -l)" overflow_policy=refuse -- set Bridge br0 flow_tables=250=@t > /dev/null
vsctl w del-port br0 a; vsctl w add-port br0 a
sleep 5; probe h-a h-c src=10.66.0.1; echo "$GOT of 20 spoofed packets arrived"; audit; grep ERROR agent-w.log | tail -2
[ "$GOT" = 0 ] || bug "the port could not be shut, and its service follows it all the same"
right "no spoofed packet was delivered"
