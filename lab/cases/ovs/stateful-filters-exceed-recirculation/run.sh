#!/bin/bash
# The first switch is also the firewall. Its ingress filter and the firewall's each track a connection, and then commit it.
# CONTROL=1: the ingress filter has one ct. Right: the packets, which both filters pass, arrive.
. "$(dirname "$0")/../lib.sh"
network "w,west,firewall $EAST" "w-e:1" "$POLICY" "$PAY"; hosts; agents; carried
flow w/cairn-waypoint table=3,actions=in_port "table=2,ip,actions=ct(commit,$ZONE,nat,table=3)" "priority=5,ip,actions=ct($ZONE,table=2)"
flow w/cairn-ingress table=3,actions=in_port
if control; then flow w/cairn-ingress "priority=5,ip,actions=ct(commit,$ZONE,table=3)"
else flow w/cairn-ingress "table=2,ip,actions=ct(commit,$ZONE,table=3)" "priority=5,ip,actions=ct($ZONE,table=2)"; fi
admin w hand-over --filtered=true || broken "the hand-over is not filtered"
sleep 3; within 5 arrives; send h-w; grep -m1 'recirculation depth' ovs-w.log
[ "$DELIVERED" = 20 ] || bug "the bridge drops what both filters pass"
for b in ingress waypoint; do within 5 shows 'n_packets=[1-9]' ofctl w/cairn-$b dump-flows table=3 || broken "no packet passed cairn-$b"; done
right "the packets arrive"
