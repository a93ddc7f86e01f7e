#!/bin/bash
# The diverse pair main and spare ends at two routers of one customer. A cut leaves room for one path, so one of the two carries. Then that one's router
# loses its power, and its port goes dark. CONTROL=1: the port is taken out of the bridge instead.
# Right: the other service, whose router is well, gets the path.
. "$(dirname "$0")/../lib.sh"; . "$LIB/probe.sh"
network "$WEST m,west,core n,west,core $EAST" "w-m:1 m-e:1 w-n:2 n-e:2"
customer w a; customer e main; customer e spare; agents
change --service "main,10.2.0.0/24,w,e,from_port=a,to_port=main,to_mac=$MAC,diverse_from=spare" \
	--service "spare,10.3.0.0/24,w,e,from_port=a,to_port=spare,to_mac=$MAC,diverse_from=main"; carrying 2
main() { reaches h-a h-main; }
spare() { reaches h-a h-spare dst=10.3.0.2; }
within 20 main && within 20 spare || broken "the pair carries nothing"
at w ip link set dev n down; carrying 1; sleep 2
if main; then holder=main other=spare; elif spare; then holder=spare other=main; else broken "neither carries after the cut"; fi
if control; then vsctl e del-port $holder; else at h-$holder ip link set dev eth0 down; fi
within 20 $other; $other; echo "$GOT of 20 packets of $other arrived"; ctl service status
[ "$GOT" -gt 0 ] || bug "both are down: $holder keeps the only path, though it delivers nothing"
right "$other carries its packets"
