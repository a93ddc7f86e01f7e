#!/bin/bash
# c3 has a snapshot, and is pardoned. Later one small file of its data folder, 'predecessor', is damaged. CONTROL=1: 'owner' is.
# Right: a controller with a damaged file catches up and votes, at worst after a rejoin.
. "$(dirname "$0")/../lib.sh"
export RUNTIME_DIRECTORY=$W/run
found 4; start $ALL; well
ctl backup t/c1 nightly.bak > step.log 2>&1 && stop c3; rm -r t/c3/data    # This gives it a snapshot sooner than a checkpoint would.
ctl restore nightly.bak t/c3 >> step.log 2>&1 || setup_failed "$(cat step.log)"
start c3; well
{ ctl rekey t/c3 && ctl plan draft pardon --pardon c3 --add t/c3/c3.pub && ctl plan sign pardon --key t/operators/operator1.key &&
	ctl plan sign pardon --key t/operators/operator2.key && ctl plan apply pardon; } > step.log 2>&1 || setup_failed "$(cat step.log)"
sleep 1; stop c3
ctl join t/c3 t/plan t/trust > step.log 2>&1 || setup_failed "$(cat step.log)"
start c3; well; stop c3
file=predecessor; [ -z "$CONTROL" ] || file=owner
[ -f t/c3/data/$file ] && : > t/c3/data/$file
start c3; sleep 3
await 20 '2 more may fail' ctl status && { echo "right: c3 votes again"; exit 0; }
tail -n 1 c3.log; echo "BUG: c3 takes its own folder for another member's, and does not start"; exit 1
