#!/bin/bash
# The tenants red and blue have the same addresses. The manual's stateful filter, with the tenant's zone, is the ingress filter of a switch that has both ends of both.
# Red opens a connection, and blue's server, which nobody has called, sends the same answer. CONTROL=1: red opens none. Right: blue's packet is dropped.
. "$(dirname "$0")/../lib.sh"; . "$LIB/probe.sh"
network "$WEST $EAST" "w-e:1"; for p in red reds blue blues; do customer w $p --filtered; done; agents
flow w/cairn-ingress table=2,ct_state=+trk+est,actions=in_port "priority=5,ip,nw_src=10.2.0.0/24,actions=ct($ZONE,table=2)" \
	"priority=5,ip,nw_src=10.1.0.0/24,actions=ct(commit,$ZONE),in_port"
for t in red blue; do change --service "$t,10.2.0.0/24,w,w,from_port=$t,to_port=${t}s,to_mac=$MAC" --service "$t-back,10.1.0.0/24,w,w,from_port=${t}s,to_port=$t,to_mac=$MAC"; done
carrying 4; back="src=10.2.0.2 dst=10.1.0.2"
! reaches h-blues h-blue $back || broken "the filter passes an answer to nothing"
control || { reaches h-red h-reds && reaches h-reds h-red $back; } || broken "red's connection fails"
probe h-blues h-blue $back
[ "$GOT" = 0 ] || bug "red's connection opened the filter for $GOT of blue's 20 packets"
right "blue's packets were dropped"
