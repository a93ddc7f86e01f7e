#!/bin/bash
# The firewall drops UDP port 23, and its agent is killed. Then its filter's bridge is set back to the usual way with fragments, as by a controller
# that connects to it. CONTROL=1: that setting stays. Right: no first fragment for port 23 arrives.
. "$(dirname "$0")/../lib.sh"; . "$LIB/probe.sh"
network "$WEST $FW $EAST" "w-fw:1 fw-e:1" "$POLICY" "$PAY"; hosts; agents; carried
flow fw/cairn-waypoint priority=9,udp,tp_dst=23,actions=drop
at h-w ip neigh add 10.2.0.2 lladdr 06:00:00:00:00:fe dev eth0; at h-w ethtool -K eth0 tx off > /dev/null
# whole PORT: a datagram of two fragments comes to a socket of e's host
whole() {
	at h-e python3 -c "import socket; s = socket.socket(type=socket.SOCK_DGRAM); s.bind(('', $1)); s.settimeout(3); s.recv(4000)" 2> /dev/null & local listener=$!
	at h-w python3 -c "import socket, time; s = socket.socket(type=socket.SOCK_DGRAM); [(s.sendto(bytes(2000), ('10.2.0.2', $1)), time.sleep(0.2)) for _ in range(10)]"
	wait $listener
}
whole 80 && ! whole 23 || broken "the filter does not judge fragments"
end KILL agent-fw
control || ofctl fw/cairn-waypoint set-frags normal || broken "the setting was not changed"
whole 80 || broken "the service stopped with the agent"
! whole 23 || bug "a datagram in fragments passed the filter that drops its port"
right "the filter judges the first fragment"
