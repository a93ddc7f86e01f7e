#!/bin/bash
# No switch has ever reported. Three controllers are lost, and the cluster is recovered. CONTROL=1: they only restart.
# Right: a receipt of s1 does not say that any report of it is saved.
. "$(dirname "$0")/../lib.sh"
export RUNTIME_DIRECTORY=$W/run
step() { ctl "$@" > step.log 2>&1 || setup_failed "$*: $(cat step.log)"; }
found 4; start $ALL; well; crash c1 c2 c3
if [ -n "$CONTROL" ]; then start c1 c2 c3; else
	for i in 8 9 10; do step keygen controller c$i t/c$i --at dc1=127.0.1.$i; added+=" --add t/c$i/c$i.pub"; done
	sleep 3; step recover draft order --remove c1,c2,c3 $added
	for i in 1 2; do step recover sign order --key t/operators/operator$i.key; done
	for c in c8 c9 c10; do step join t/$c t/plan order/trust; start $c; done
	step recover apply order
fi
well; step receipt s1 receipt.json; step verify receipt.json; cat step.log
grep -q 'holds reports' step.log && { echo "BUG: 'verify' confirms reports of a switch that has signed none"; exit 1; }
echo "right: it confirms no report"
