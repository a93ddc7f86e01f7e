#!/bin/bash
# needs: cores=2 seconds=90
# Promise (operating/upgrade.md, using/bandwidth.md): an upgrade stops no service, and only a failure overbooks.
# A policy sends all between w and e through a firewall, a or b, whose links have 100M and whose filters keep no state. One tenant has "pay" and
# "web" from w to e, with 60M each, and "back" from e to w. Under 17bc9f12 web has gone by b, since a has no room, and all three carry.
# The controllers are then upgraded. Nothing fails, and nothing is written.
# Right: all three still carry.
# Instead: both are put on one firewall's links, which then have 120M of 100M. After 30 s web is stopped for good, while the other's stand empty.
# Cause: work.following (internal/controller/paths/reverse.go) takes any working follower that has other waypoints than its leader for one that a
# failure has parted, and makes its demand Lenient. Once it has joined the leader it may not go back, so work.relieve (shed.go) stops one.
# CONTROL=1: the controllers restart with the old programs.
# RELEASED=FOLDER has the programs of 17bc9f12. Otherwise they are built from the checkout's history.
RELEASE=17bc9f12; . "$(dirname "$0")/../../released.sh"
. "$(dirname "$0")/../../use/lib.sh"
PRESENT=$BIN BIN=$RELEASED
no_room() { shows no_capacity ctl service status "$1" --json; }
network "w,west,edge a,west,firewall b,west,firewall e,east,edge" "w-a:1 a-e:1 w-b:5 b-e:5" "west,east,firewall east,west,firewall"
customer w host h-w; customer e host h-e; agents
change --capacity w,a,100M --capacity a,e,100M --capacity w,b,100M --capacity b,e,100M \
	--service pay,10.2.0.0/24,w,e,$ENDS,bandwidth=60M --service back,10.1.0.0/24,e,w,$ENDS,bandwidth=10M
within 30 reaches 10.2.0.2 && within 30 carrying back || broken "pay and back do not carry"
change --service web,10.3.0.0/24,w,e,$ENDS,bandwidth=60M
within 30 reaches 10.3.0.2 && sleep 3 && goes pay "w a e" && goes web "w b e" || broken "the paths are not as planned"

say "the controllers restart, one at a time"; control || BIN=$PRESENT
for c in c{1..7}; do
	end TERM $c; controllers $c; sleep 0.5
	within 30 shows '2 more may fail' ctl status || broken "the cluster is not well"
done
say "they have restarted"; ctl links | tail -n 6
either() { no_room web || no_room pay; }
if within 40 either; then
	say "a service is down"; sleep 3; ctl service status; ctl links | tail -n 6
	reaches 10.2.0.2 && reaches 10.3.0.2 || bug "the upgrade overbooked a link and then stopped a service that carried, and nothing in the network has changed"
fi
reaches 10.2.0.2 && reaches 10.3.0.2 || broken "a service does not carry"
right "both services carry"
