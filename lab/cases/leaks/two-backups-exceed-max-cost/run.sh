#!/bin/bash
# Promise (docs/using/constraints.md): the path "costs at most" its max_cost, and "a service's backup paths keep to its constraints too". The same page counts a
# backup "as the only one in use".
# The path w - m - n - e costs 3, with max_cost=6. Its first and last links have backups that add 3 each. Three controllers are down, and both of those links are cut.
# Right: no packet is delivered by a way that costs over 6.
# Instead: 20 of 20 go by w - a - m - n - b - e, which costs 9, until a quorum is back.
# Cause: index.narrow in internal/controller/paths/backup.go gives each backup the whole margin of the path.
# CONTROL=1: only the first link is cut.
export CASES=${CASES:-$(realpath "${2:-.}")/lab/cases}
. "$CASES/ovs/lib.sh" || exit 2
network "$WEST a,west,core m,west,core n,west,core b,west,core $EAST" "w-m:1 m-n:1 n-e:1 w-a:2 a-m:2 n-b:2 b-e:2"; hosts; agents
change --service "$PAY,$ENDS,max_cost=6"; carried
within 15 has_backup w; within 15 has_backup n; sleep 3; ctl service status pay
end KILL c5 c6 c7; sleep 1
at w ip link set dev m down; control || at n ip link set dev e down
sleep 5; send h-w
control || [ "$DELIVERED" = 0 ] || bug "$DELIVERED of 20 packets are delivered by a way that costs 9, with max_cost=6"
right "no packet took a way that costs over 6"
