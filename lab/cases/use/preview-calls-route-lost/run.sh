#!/bin/bash
# A service from a to c has max_cost=30, and goes by b at a cost of 20. The direct link costs 50. A drain of the link a:1 is previewed.
# The service would stop, but the route from a to c only moves to the direct link.
# Right: the preview does not say that a has no route to c, unless that line names the service. CONTROL=1: max_cost is 100.
. "$(dirname "$0")/../../plan/lib.sh"
triangle; bound=30; control && bound=100
table services name,prefix,from,to,max_cost voice,10.2.0.0/24,a,c,$bound
lab
await 30 says 'carrying 1' ctl service status || unfit "the service is not laid"
says '^cost 50' ctl route a c --avoid-link a:1 || unfit "there is no other route"
ctl drain a 1 --dry-run > preview.txt 2>&1; cat preview.txt
grep -q 'routes: 6; .*lost 0' preview.txt || unfit "the preview is not the expected one"
grep -E '^ *a to c: .*-> no route' preview.txt | grep -qv voice &&
	bug "the preview counts no lost route, and yet lists a to c as 'no route'; route --avoid-link gives one at cost 50"
right "no route that stays is listed as lost"
