#!/bin/bash
# needs: seconds=100
# Promise (docs/using/bandwidth.md): a service that is down keeps its room, and "nothing is moved to make room". A path with no route
# "stays if links are down, and works as soon as they return" (docs/reference/paths.md).
# The link fw-e has 100M. The service red, from w, has 60M of it. The older blue, from x, has 30M and is refused a raise to 60M. The link w-fw is cut,
# a reader's key is removed, and the link is mended.
# Right: red carries again, and blue stays at 30M.
# Instead: blue is given red's room. The link is at 120% when red returns, and 30 s later one of them is stopped.
# Cause: work.expire (internal/controller/paths/renewal.go) removes the waypoint's rule, which has the old tag and also the hops by which the
# ledger counts the next leg.
# CONTROL=1: the change adds a key, and removes none.
. "$(dirname "$0")/../lib.sh"
network "$WEST x,west,edge $FW $EAST" "w-fw:1 x-fw:1 fw-e:1" "$POLICY"; hosts; customer x p; customer e q; agents; visitor
BLUE=blue,10.2.0.0/24,x,e,from_port=p,to_port=q,to_mac=$MAC
capped() { shows not_raised ctl service status blue --json; }
change --capacity fw,e,100M --service "$BLUE,bandwidth=30M"; carrying 1
change --service "red,10.2.0.0/24,w,e,$ENDS,bandwidth=60M"; carried
change --service "$BLUE,bandwidth=60M"; within 20 capped || broken "the raise was not refused"
at w ip link set dev fw down; sleep 11; capped || broken "the raise was granted before the change"
renew; within 10 not capped && say "blue is raised"
at w ip link set dev fw up; carried; ctl links | tail -n 2
capped && right "red has kept its room"
within 45 shows no_capacity ctl service status --json; sleep 2; ctl service status; send h-w; probe h-p h-q
bug "the removal of a reader's key gave a down service's room to another. Now $DELIVERED of red's 20 packets arrive, and $GOT of blue's"
