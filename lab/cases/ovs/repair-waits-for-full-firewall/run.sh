#!/bin/bash
# needs: cores=2 seconds=50
# As diverse-waits-for-full-table, but the four switches between w and e are firewalls, which need room for a service's rule.
# The pair pay and spare go by p and q. Two more ways are free: by a, whose tables are full, and by b, which costs more. The firewall that pay crosses loses its power.
# CONTROL=1: the tables of a have room. Right: if a switch does not install its part of a repair, another route is tried. So 15 s later pay carries its packets.
. "$(dirname "$0")/../lib.sh"; . "$LIB/probe.sh"
network "$WEST $(echo {p,q,a,b},west,firewall) $EAST" "w-p:1 p-e:1 w-q:2 q-e:2 w-a:5 a-e:5 w-b:9 b-e:9" "$POLICY"; hosts; agents
change --service "$PAY,$ENDS,diverse_from=spare" --service "spare,10.3.0.0/24,w,e,$ENDS,diverse_from=pay"; carrying 2; carried
settled() { lost=$(ctl trace pay --json | jq -r '.ways[0].path[] | select(. == "p" or . == "q")'); [ -n "$lost" ] && ! { dump a/cairn table=4; dump b/cairn table=4; } | grep nsh_spi; }
within 60 settled || broken "the pair does not go by p and q"
control || fill a
end KILL "agent-$lost" "vswitchd-$lost"; at "$lost" ip link set dev w down; at "$lost" ip link set dev e down
sleep 15; send h-w; ctl service status
control || grep -q 'refuses flows' agent-a.log || broken "no flow was refused"
[ "$DELIVERED" = 20 ] || bug "pay is still down 15 s later, though the way by b is free and shares nothing with spare's"
reaches h-w h-e dst=10.3.0.2 || bug "the repair of pay has stopped spare"
right "pay was repaired by another route"
