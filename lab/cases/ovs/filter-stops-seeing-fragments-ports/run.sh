#!/bin/bash
# The firewall drops UDP port 23, and its agent is killed. Then its filter's bridge is set back to the usual way with fragments, as by a controller
# that connects to it. CONTROL=1: that setting stays. Right: no first fragment for port 23 arrives.
. "$(dirname "$0")/../lib.sh"; . "$LIB/probe.sh"
network "$WEST $FW $EAST" "w-fw:1 fw-e:1" "$POLICY" "$PAY"; hosts; agents; carried
flow fw/cairn-waypoint priority=9,udp,tp_dst=23,actions=drop
at h-w ip neigh add 10.2.0.2 lladdr 06:00:00:00:00:fe dev eth0; at h-w ethtool -K eth0 tx off > /dev/null
# whole PORT [SIZE]: a datagram, by default of two fragments, comes to a socket of e's host
whole() {
	at h-e python3 -c "import socket; s = socket.socket(type=socket.SOCK_DGRAM); s.bind(('', $1)); s.settimeout(3); s.recv(4000)" 2> /dev/null & local listener=$!
	at h-w python3 -c "import socket, time; s = socket.socket(type=socket.SOCK_DGRAM); [(s.sendto(bytes(${2:-2000}), ('10.2.0.2', $1)), time.sleep(0.2)) for _ in range(10)]"
	wait $listener
}
whole 80 && ! whole 23 || broken "the filter does not judge fragments"
end KILL agent-fw
control || ofctl fw/cairn-waypoint set-frags normal || broken "the setting was not changed"
whole 80 100 || broken "the service stopped with the agent"
! control || whole 80 || broken "fragments stopped with the agent"
! whole 23 || bug "a datagram in fragments passed the filter that drops its port"
agent fw; within 20 whole 80 || bug "fragments do not pass again once the agent is back"
! whole 23 || bug "a datagram in fragments passed the filter once the agent was back"
right "no first fragment passes unless the filter has seen its port"
