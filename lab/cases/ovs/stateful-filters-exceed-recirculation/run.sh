#!/bin/bash
# The first switch is also the firewall. Its ingress filter and its table 1 each track a connection, and then commit it. The released programs carry this.
# CONTROL=1: the ingress filter has one ct. Right: the packets, which both filters pass, arrive.
. "$(dirname "$0")/../lib.sh"
network "w,west,firewall $EAST" "w-e:1" "$POLICY" "$PAY"; hosts; agents; carried
flow w 'table=2,ip,actions=ct(commit,zone=reg15[0..15],nat,table=251)' 'table=1,priority=5,reg13=1,ip,actions=ct(zone=reg15[0..15],table=2)'
if control; then flow w 'table=250,priority=5,ip,actions=ct(commit,zone=7,table=251)'
else flow w 'table=20,ip,actions=ct(commit,zone=7,table=251)' 'table=250,priority=5,ip,actions=ct(zone=7,table=20)'; fi
sleep 3; within 5 arrives; send h-w; grep -m1 'recirculation depth' ovs-w.log
[ "$DELIVERED" = 20 ] || bug "the bridge drops what both filters pass"
right "the packets arrive"
