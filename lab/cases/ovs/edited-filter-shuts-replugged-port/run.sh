#!/bin/bash
# w's ingress filter lets its host use two source prefixes. The host's port is taken out and put in again, and its flows are added again, as the manual says.
# Later the operator takes the second prefix away. CONTROL=1: the port stays. Right: packets from the first prefix still arrive.
. "$(dirname "$0")/../lib.sh"; . "$LIB/probe.sh"
network "$WEST $EAST" "w-e:1" "" "$PAY"; hosts; agents
filter() { flow w 'table=250,priority=10,in_port=host,actions=drop' table=250,priority=20,in_port=host,ip,nw_src=10.{1,5}.0.0/24,actions=goto_table:251; }
filter; carried
control || { vsctl w del-port br0 host; plug w host; sleep 1; filter; }
carried; sleep 2
ofctl w del-flows table=250,in_port=host,ip,nw_src=10.5.0.0/24 || broken "the flow was not deleted"
sleep 2; within 8 arrives; send h-w; audit; grep ERROR agent-w.log | tail -1
[ "$DELIVERED" = 20 ] || bug "the port is shut again, though its filter passes these packets"
right "the port stays open"
