#!/bin/bash
# Promise (docs/using/filters.md): a line passes its policy's waypoints, and "the filter gets plain IP packets". The manual nowhere says that a rule may not see them.
# A line goes through the firewall, whose filter drops UDP port 9000 and passes the rest, as it must pass ARP. The near host sends its datagrams under two priority tags,
# of VLAN 0. Those name no VLAN, so the far host, a plain Linux with no VLAN devices, takes the datagrams as untagged.
# Right: no barred datagram comes to the far host's socket.
# Instead: with no tag or one they are dropped, and with two 20 of 20 arrive. So a line's customer can undo any rule that drops. In one trial, packets under an MPLS label passed too.
# Cause: Open vSwitch parses one tag, so the filter sees the type 0x8100 and no IP. Filter.stop in internal/switches/pipeline/inspect.go and the Inspect stage keep
# fragments that the filter cannot judge from it, but not such frames.
# CONTROL=1: the datagrams have one priority tag.
export CASES=${CASES:-$(realpath "${2:-.}")/lab/cases}
. "$CASES/ovs/lib.sh" || exit 2; . "$LIB/probe.sh"
network "$WEST $FW $EAST" "w-fw:1 fw-e:1" "$POLICY"; hosts; agents
change --service bank,e-line,w,e,from_port=host,to_port=host
within 30 arrives || broken "the line carries nothing"
flow fw/cairn-waypoint priority=9,udp,tp_dst=9000,actions=drop; sleep 2
send h-w; [ "$DELIVERED" = 0 ] || broken "the filter drops nothing"
reaches h-w h-e dport=80 || broken "the filter drops all"
ADDRESSES=060000000002060000000003
send h-w "${ADDRESSES}810000000800" > /dev/null; echo "under one priority tag, $DELIVERED of 20 barred datagrams came to the socket"
control || { send h-w "${ADDRESSES}81000000810000000800" > /dev/null; echo "under two, $DELIVERED did"; }
[ "$DELIVERED" = 0 ] || bug "$DELIVERED of 20 datagrams that the firewall is to drop came to the far host's socket"
right "the barred datagrams were dropped"
