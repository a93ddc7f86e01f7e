#!/bin/bash
# needs: cores=2 seconds=70
# Promise (using/bandwidth.md): a service "is placed only where it fits", "nothing is moved to make room", and only a failure overbooks.
# A policy sends all between w and e through a firewall, a or b, whose links have 100M. One tenant has "pay" and "web" from w to e, with
# 60M each. pay goes by a, and web by b. Then it gets "back", from e to w, with 10M. Nothing fails.
# Right: pay and web go on. If all three cannot share a firewall, it is the newcomer that waits.
# Instead: both are put on one firewall's links, which then have 120M of 100M. After 30 s one is stopped for good, and the newcomer carries.
# Cause: work.following (internal/controller/paths/reverse.go) takes any working follower that has other waypoints than its leader for one that a
# failure has parted, and makes its demand Lenient. Here the write has only just made them a leader and followers.
# CONTROL=1: back is not written.
[ -n "$INSIDE$2" ] || { echo "usage: run.sh PROGRAMS CHECKOUT"; exit 2; }
[ -n "$INSIDE" ] || export CHECKOUT=$(realpath "$2")
. "$CHECKOUT/lab/cases/use/lib.sh"
no_room() { shows no_capacity ctl service status "$1" --json; }
network "w,west,edge a,west,firewall b,west,firewall e,east,edge" "w-a:1 a-e:1 w-b:5 b-e:5" "west,east,firewall east,west,firewall"
customer w host h-w; customer e host h-e; agents
change --capacity w,a,100M --capacity a,e,100M --capacity w,b,100M --capacity b,e,100M --service pay,10.2.0.0/24,w,e,$ENDS,bandwidth=60M
within 30 reaches 10.2.0.2 || broken "pay does not carry"
change --service web,10.3.0.0/24,w,e,$ENDS,bandwidth=60M
within 30 reaches 10.3.0.2 && sleep 3 && goes pay "w a e" && goes web "w b e" || broken "the paths are not as planned"

control || { say "back is written"; change --service back,10.1.0.0/24,e,w,$ENDS,bandwidth=10M; }
sleep 5; ctl links | tail -n 6
either() { no_room web || no_room pay; }
if within 35 either; then
	say "a service is down"; sleep 3; ctl service status; ctl links | tail -n 6
	reaches 10.2.0.2 && reaches 10.3.0.2 || bug "with no failure, a new service of 10M in the other direction overbooked a link, and an older one of 60M was stopped"
fi
reaches 10.2.0.2 && reaches 10.3.0.2 || broken "a service does not carry"
right "pay and web carry"
