#!/bin/bash
# needs: seconds=70
# Promise (docs/using/lines.md): a line has one path, and "passes its waypoints both ways, so a stateful filter sees both". When a key ends,
# each service gets new tags "with no packet lost" (docs/design/forwarding.md).
# The line bank, of 60M, goes by the firewall b, since pay and back have the room by the cheaper a. Both firewalls let e's host only answer.
# One UDP flow runs both ways. A reader's key is removed, and nothing fails.
# That is done up to five times, since it is a race between the two directions.
# Right: all the answers go by b, and arrive.
# Instead: the way back turns to a, whose links have no room and whose filter drops the answers, and then returns to b.
# Cause: index.pathOf (internal/controller/paths/line.go) gives nil for a stale chain. So the way back has no twin to follow, and takes its own
# cheapest route, with no demand for room.
# CONTROL=1: the change adds a key, and removes none.
. "$(dirname "$0")/../lib.sh"
NO_FILTER=1 network "$WEST a,west,firewall b,west,firewall $EAST" "w-a:1 a-e:1 w-b:5 b-e:5" "$POLICY east,west,firewall"
customer w west; customer e east; customer w p; customer e q; agents; visitor
for fw in a b; do
	flow $fw/cairn-waypoint "ip,nw_src=10.1.0.0/24,actions=ct(commit,$ZONE),in_port" "ip,nw_src=10.2.0.0/24,actions=ct($ZONE,table=1)" \
		table=1,ct_state=+trk+est,actions=in_port arp,actions=in_port
done
for h in west:1 east:2; do at h-${h%:*} ip address add 10.${h#*:}.0.2/8 dev eth0; done
change --capacity w,a,100M --capacity a,e,100M --capacity w,b,100M --capacity b,e,100M \
	--service pay,10.8.0.0/24,w,e,from_port=p,to_port=q,to_mac=$MAC,bandwidth=60M --service back,10.9.0.0/24,e,w,from_port=q,to_port=p,to_mac=$MAC,bandwidth=60M
carrying 2; within 20 goes pay "w a e" && within 20 goes back "e a w" || broken "pay and back do not go by a"; sleep 2
change --service bank,e-line,w,e,from_port=west,to_port=east,bandwidth=60M; carrying 3
nsenter --net=ns/h-east python3 -c '
import socket
s = socket.socket(socket.AF_INET, socket.SOCK_DGRAM); s.setsockopt(1, 11, 1); s.bind(("", 7)) # SO_NO_CHECK
while True: s.sendto(*s.recvfrom(99))' & PID[echo]=$!
# ask SECONDS: 200 requests a second. Prints how many were sent, and how many got no answer.
ask() { at h-west python3 -c '
import select, socket, sys, time
s = socket.socket(socket.AF_INET, socket.SOCK_DGRAM); s.setsockopt(1, 11, 1); s.bind(("", 7)) # SO_NO_CHECK
count, got, start = int(sys.argv[1]) * 200, set(), time.monotonic()
for n in range(count + 200):
    if n < count: s.sendto(b"%d" % n, ("10.2.0.2", 7))
    while select.select([s], [], [], max(0, start + (n + 1) / 200 - time.monotonic()))[0]: got.add(s.recv(99))
print(count, count - len(got))' "$1"; }
# came_to_a: the answers that a's filter has seen
came_to_a() { ofctl a/cairn-waypoint dump-flows table=0,ip,nw_src=10.2.0.0/24 | sed -nE 's/.*n_packets=([0-9]+).*/\1/p' | awk '{ n += $1 } END { print n + 0 }'; }
within 20 shows ' 0$' ask 1 || broken "the line does not carry"
sleep 3; ctl service status bank; [ "$(came_to_a)" = 0 ] || broken "the line goes by a from the start"
for _ in 1 2 3 4 5; do
	ask 6 > asked & PID[ask]=$!
	sleep 0.5; renew; wait "${PID[ask]}"; unset 'PID[ask]'; read -r SENT LOST < asked
	[ "$(came_to_a)" = 0 ] || break
	visitor
done
ASTRAY=$(came_to_a); echo "$LOST of $SENT answers were lost, and $ASTRAY came to a"; ctl service status bank
[ "$ASTRAY" = 0 ] || bug "the removal of a key sent $ASTRAY of the line's answers to the other firewall, over links with no room, and $LOST were lost"
right "the line kept to its firewall both ways"
