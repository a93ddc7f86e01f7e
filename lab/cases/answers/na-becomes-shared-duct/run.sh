#!/bin/bash
# Promise: slips in a spreadsheet are refused, and a diverse pair or a backup "shares no duct" only where there is one. In links.csv the
# links that lie in no known duct have n/a in that column. CONTROL=1: their cells are empty.
# Right: init refuses the file for its n/a, or else no duct of that name exists.
# Instead: init says nothing, and all those links share a duct called n/a. simulate lists its loss as the worst failure, and a diverse pair has no paths.
# Cause: the reader of the column duct (internal/state/netfile) takes any printable text for a name.
[ -z "$2" ] || export CHECKOUT=$(realpath "$2")
. "$CHECKOUT/lab/cases/admitted/cluster.sh" || exit 2
control && none= || none=n/a
switches w,west,edge a,west,core b,west,core e,west,edge
table links a,a_port,b,b_port,cost,duct w,1,a,1,10,$none a,2,e,1,10,$none w,2,b,1,10,$none b,2,e,2,10,$none
table services name,prefix,from,to,diverse_from main,10.1.0.0/24,w,e,spare spare,10.2.0.0/24,w,e,main
"$BIN/cairnctl" init net trial > init.log 2>&1; status=$?
! control && [ $status != 0 ] && grep -F n/a init.log && right "init refuses it"; [ $status = 0 ] || unfit "$(cat init.log)"
lab; carries() { holds '.service.state | test("^(protected|unprotected|spur)$")' service status $1; }
await 15 eval 'carries main && carries spare' && right "both halves of the pair carry"
echo "--- init:"; head -n 4 init.log; echo "--- Then:"; ctl service status; ctl simulate --each duct
bug "n/a has become a duct that all links share, and the diverse pair does not carry"
