#!/bin/bash
# Four survivors are sealed by hand. The order is applied to one, which does not put it in force, and then expires. As told, the operators draft it again, from new seals.
# Right: the second draft either passes, or its advice helps; and in the end all seven vote. CONTROL=1: the first order is applied to nobody.
. "$(dirname "$0")/../cluster.sh"
triangle; cluster; KEPT="c4 c5 c6 c7"
crash c1 c2 c3; stop $KEPT; newcomers 127.0.0.1 1 2 3
seal() { local order=$1 c; shift; for c; do rm -f $c.sealed; must ctl recover seal t/$c $c.sealed --for $(cat $order/name); done; }
draft() { ctl recover draft "$@" c?.sealed --remove c1,c2,c3 --add new; }
must ctl recover begin first; seal first $KEPT; must draft first --expires 15s; drafted=$SECONDS
sign_order first; control || must ctl recover apply first t/c4
until [ $SECONDS -gt $((drafted + 16)) ]; do sleep 1; done
says 'draft it again' ctl recover apply first t/c5 || unfit "the order has not expired"

for c in $KEPT; do must ctl recover unseal t/$c --abandon; done
must ctl recover begin second; seal second $KEPT; wrong=
if ! draft second > draft.log 2>&1; then
	cat draft.log
	if grep -q "also sealed by hand for recovery \"$(cat second/name)" draft.log; then
		must ctl recover unseal t/c4 --abandon --for $(cat second/name); seal second c4
		draft second > /dev/null || wrong="the draft takes its own seal for another recovery's, and its advice does not help; "
	fi
	[ -e second/order ] || must draft second --accept-loss
fi
for n in 1 2; do must ctl recover sign second --force --key t/operators/operator$n.key; done
join_order second n1 n2 n3
for c in $KEPT; do ctl recover apply second t/$c || ctl recover apply second t/$c --accept-loss || ctl recover unseal t/$c --abandon; start $c; done
await 30 says '2 more may fail' ctl status || { ctl status; tail -n 3 c4.log; wrong+="c4 never votes again"; }
[ -z "$wrong" ] && right "all seven vote"
bug "$wrong"
