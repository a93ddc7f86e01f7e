#!/bin/bash
# The planned link w-e crosses a LAN, and carries a service. The switch m has adopted a port there too, with no link in the plan. The agent of e is killed.
# CONTROL=1: that port is not adopted. Right: e goes on forwarding, so the packets still arrive 6 s later.
. "$(dirname "$0")/../lib.sh"; . "$LIB/circuit.sh"
network "$WEST $EAST m,west,edge" "w-e:1 e-m:1" "" $PAY; hosts; circuit 1700; agents; carried
veth x m m lan; light x m; at x ip link set dev m mtu 1696 master line
if control; then light m lan; else adopt m lan link; fi
sleep 5; carried; end KILL agent-e; sleep 6; send h-w; gates w; ctl service status
[ "$DELIVERED" -ge 15 ] || bug "the death of e's agent stops the service: $DELIVERED of 20 packets arrive"
right "the bridge goes on forwarding"
