#!/bin/bash
# Promise: a line carries every frame, passes its waypoints both ways, and "a Linux bridge with nftables will do" as
# the appliance (docs/using/filters.md#an-appliance). Here the appliance is the manual's Linux bridge, with no rule that drops anything.
# Right: the line's two hosts resolve each other by ARP and exchange datagrams.
# Instead: only broadcasts pass, so not even ARP completes. The status says that the line carries, and `service ping` loses nothing.
# Cause: Waypoint.applianceStop in internal/switches/pipeline/inspect.go sends both directions of a line into the appliance by one port,
# with the customers' own MAC addresses. A bridge learns both hosts on that port, and discards every frame between them.
# The manual does not say that the appliance must not learn, and its recipe leaves learning on.
# CONTROL=1: learning is turned off on the appliance's ports.
export CASES=${CASES:-$(realpath "${2:-.}")/lab/cases}
. "$CASES/ovs/lib.sh" || exit 2; . "$LIB/probe.sh"
network "$WEST $FW $EAST" "w-fw:1 fw-e:1" "$POLICY"
customer w b; customer e d; agents; appliance fw
at wall ip link add name wall up type bridge && at wall ip link set dev to master wall && at wall ip link set dev from master wall || broken "no appliance"
! control || for p in to from; do at wall ip link set dev $p type bridge_slave learning off || broken "learning stays on"; done
sleep 2; agents
change --service bank,e-line,w,e,from_port=b,to_port=d; carrying 1
within 20 reaches h-b h-d && within 20 reaches h-d h-b || broken "the line carries nothing at all"
at h-b ip address add 192.168.0.1/24 dev eth0; at h-d ip address add 192.168.0.2/24 dev eth0
for h in b d; do at h-$h ethtool -K eth0 tx off > /dev/null || broken "no ethtool"; done
nsenter --net=ns/h-d python3 -c '
import socket
s = socket.socket(type=socket.SOCK_DGRAM); s.bind(("", 7))
while True: s.sendto(*s.recvfrom(99))' & PID[echo]=$!
sleep 1
answered=$(at h-b python3 -c '
import socket
s, n = socket.socket(type=socket.SOCK_DGRAM), 0; s.settimeout(0.5)
for _ in range(10):
    try: s.sendto(b"x", ("192.168.0.2", 7)); s.recv(9); n += 1
    except OSError: pass
print(n)') || broken "nothing was sent"
say "$answered of 10 datagrams were answered"; at h-b ip neighbour; echo "the appliance has learnt:"; at wall bridge fdb show dynamic
ctl service status bank; ctl service ping bank
[ "$answered" -gt 0 ] || bug "the line carries no unicast frame through the manual's appliance, and counts as carrying"
right "the line's hosts talk"
