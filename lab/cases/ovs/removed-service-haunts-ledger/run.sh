#!/bin/bash
# With no ports, wide takes 10.0.0.0/8 at w, and old takes 10.9.0.0/24. Cairn's tables are full, and another program puts a flow in the place of one of old's.
# The operators then remove old. CONTROL=1: they remove it before the other flow comes. Right: wide, which has room, carries again.
. "$(dirname "$0")/../lib.sh"; . "$LIB/probe.sh"
network "$WEST $EAST" "w-e:1" "" "wide,10.0.0.0/8,w,e old,10.9.0.0/24,w,e"; hosts; agents; carrying 2; carried; sleep 1; fill w
control && { change --remove-service old; sleep 2; }
printf '%s\n' 'delete table=2,ip,nw_dst=10.9.0.0/24' 'add table=2,priority=1,ip,nw_dst=192.0.2.1,actions=drop' | ofctl w/cairn add-flows - --bundle || broken "no exchange"
sleep 2; control || change --remove-service old
steady() { local i; for i in {1..8}; do arrives || return; done; }
within 70 steady && right "wide carries, after $SECONDS s"
for i in {1..6}; do send h-w; done; ctl service status | sed -n 2p
bug "70 s after old was removed, wide still loses packets"
