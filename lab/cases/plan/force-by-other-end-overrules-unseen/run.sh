#!/bin/bash
# A drain is refused, since it would strand one service. A second service is added, and the drain is forced, naming the link by its other end.
# Right: it is refused again, for the service that nobody was shown. CONTROL=1: both commands name the same end.
. "$(dirname "$0")/../lib.sh"
switches a,west,edge b,west,core c,east,edge; links a,1,b,1,10 b,2,c,1,10; services s1,10.1.0.0/24,a,c; lab
says 'strand.*s1' ctl drain b 2 $ONCALL || unfit "the drain was not refused"
change --service s2,10.2.0.0/24,a,c
if control; then end="b 2"; else end="c 1"; fi
ctl drain $end --force $ONCALL > forced 2>&1; cat forced
grep -q 'more to object to' forced && right "it is refused again"
grep -q certified forced || unfit "the drain failed"
bug "--force stranded a service that the refusal had not shown"
