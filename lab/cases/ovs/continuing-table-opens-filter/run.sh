#!/bin/bash
# The tables of w send their misses on to the next table. Its ingress filter drops UDP, and is then lost. CONTROL=1: its tables drop their misses.
# Right: the empty table drops all that was to be filtered.
. "$(dirname "$0")/../lib.sh"
network "$WEST $EAST" "w-e:1" "" "$PAY"; hosts; agents; carried
control || ovs-ofctl -O OpenFlow12 mod-table "unix:$W/w/br0.mgmt" all continue || broken "no mod-table"
flow w 'table=250,priority=10,udp,actions=drop'
sleep 3; send h-w; [ "$DELIVERED" = 0 ] || broken "the filter drops nothing"
ofctl w del-flows table=250; sleep 3; send h-w; grep 'lost its filter' agent-w.log; audit
[ "$DELIVERED" = 0 ] || bug "a bridge that has lost its ingress filter passed $DELIVERED of 20 packets"
right "the lost filter dropped all"
