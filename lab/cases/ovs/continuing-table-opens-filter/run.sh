#!/bin/bash
# The tables of all w's bridges send their misses on to the next table. Its ingress filter drops UDP, and is then lost. CONTROL=1: its tables drop their misses.
# Right: the empty filter drops all that was to be filtered.
. "$(dirname "$0")/../lib.sh"
network "$WEST $EAST" "w-e:1" "" "$PAY"; hosts
flow w/cairn-ingress priority=0,actions=in_port; admin w hand-over --filtered=true || broken "the hand-over is not filtered"
agents; carried
control || for b in w w/cairn w/cairn-ingress; do ovs-ofctl -O OpenFlow12 mod-table "$(mgmt $b)" all continue || broken "no mod-table"; done
carried; flow w/cairn-ingress priority=10,udp,actions=drop
sleep 3; send h-w; [ "$DELIVERED" = 0 ] || broken "the filter drops nothing"
ofctl w/cairn-ingress del-flows; sleep 3; send h-w; audit
[ "$DELIVERED" = 0 ] || bug "a switch that has lost its ingress filter passed $DELIVERED of 20 packets"
right "the lost filter dropped all"
