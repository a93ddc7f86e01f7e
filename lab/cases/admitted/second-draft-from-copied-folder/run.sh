#!/bin/bash
# Nobody lies. c1 to c3 go down, and c4 to c7 are sealed by hand. The order is applied at c6 and c7, which begin its epoch with three new
# controllers, and another desk saves a drain there. Those five then go out of reach, and c1 comes back. The operators draft again, in a copy of
# the recovery's folder from before its draft, from the same files of c4 and c5 and a new one of c1. They sign with --force.
# Right: a step refuses, or the drain is kept. CONTROL=1: c6 gives its evidence again too.
. "$(dirname "$0")/../cluster.sh"
triangle; cluster; reader other; newcomers 127.0.0.1 1 2 3; sleep 1
seal() { local c; for c; do rm -f $c.first; must ctl recover seal t/$c $c.first --for $(cat first/name); done; }
crash c1 c2 c3; stop c4 c5 c6 c7
must ctl recover begin first; cp -a first second; seal c4 c5 c6 c7
must ctl recover draft first c?.first --remove c1,c2,c3 --add new; sign_order first; join_order first n1 n2 n3
for c in c6 c7; do must ctl recover apply first t/$c; done; start c6 c7
must await 30 as other link a 1 --linearizable; must as other drain a 2 --reason splicing $ONCALL; tail -n 1 step.log; must says splicing as other plan show
stop c6 c7 n1 n2 n3

rm -r new; newcomers 127.0.0.1 4 5 6 7
rm c6.first c7.first; seal c1 $(control && echo c6)
echo "--- The second draft:"; ctl recover draft second c?.first --remove c2,c3,c6,c7 --add new > draft.log 2>&1 || right "it is refused: $(cat draft.log)"
head -n 1 draft.log; grep -q 'No saved update is lost' draft.log || right "it admits a loss"
for n in 1 2; do ctl recover sign second --key t/operators/operator$n.key --force > /dev/null || right "a signer refuses it"; done   # As for an order that has expired, or that nobody is known to have entered.
join_order second n4 n5 n6 n7
for c in c1 c4 c5; do ctl recover apply second t/$c || right "a survivor refuses it"; done; start c1 c4 c5
await 30 ctl link a 2 --linearizable || right "the second epoch does not begin"
says splicing ctl plan show && right "the drain is kept"
bug "survivors were sealed for an order in force, yet a second one passed as lossless, and its epoch is fresh without the saved drain"
