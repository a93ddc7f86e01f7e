#!/bin/bash
# The tenant red has an untagged port. Its host marks frames with an 802.1p priority, in a tag of VLAN 0, which names no VLAN.
# The service rest takes the same prefix from the operator's bridge, to another customer at x. CONTROL=1: the frames have no tag.
# Right: none of red's packets comes to the customer at x.
. "$(dirname "$0")/../lib.sh"; . "$LIB/probe.sh"
network "$WEST $EAST x,east,edge" "w-e:1 w-x:1"; hosts; host x 10.2.0.2; own_port w in; flow w ip,actions=output:to-cairn; agents
change --service "red,10.2.0.0/24,w,e,from_port=host,to_port=host,to_mac=$MAC" --service "rest,10.2.0.0/24,w,x,to_port=host,to_mac=$MAC"; carrying 2; carried
within 20 reaches h-in h-x || broken "rest carries nothing"
probe h-w h-e,h-x "tags=$(control || echo 8100a000)"; echo "of red's 20 packets, ${GOT[0]} came to its own port and ${GOT[1]} to the customer at x"
[ "${GOT[1]}" = 0 ] || bug "a priority tag took ${GOT[1]} of red's 20 packets to another customer"
right "no packet of red left by another service"
