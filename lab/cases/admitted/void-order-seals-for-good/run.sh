#!/bin/bash
# c1 to c4 go down, and a recovery is signed. dc3 loses power, so "recover apply" seals only c5. Then all come back but c7, which is dead for
# good. The old cluster saves a drain, which makes the order void, and replaces c7. A signer withdraws the order.
# Right: c5 votes again, by some command that the manual gives. CONTROL=1: c7 comes back too.
. "$(dirname "$0")/../cluster.sh"
triangle; cluster; newcomers 127.0.0.1 1 2 3 4; sleep 1
crash c1 c2 c3 c4; sleep 2
must ctl recover draft recovery --remove c1,c2,c3,c4 --add new; sign_order recovery
crash c6 c7; ctl recover apply recovery > /dev/null 2>&1 && unfit "the order was entered"
start c1 c2 c3 c4 c6; control && start c7
must await 30 ctl link a 1 --linearizable; must ctl drain a 2 $ONCALL
voting() { await 6 says "$1 more may fail" ctl status; }
withdraw() { echo "--- withdraw $*"; ctl recover withdraw recovery --key t/operators/operator1.key --timeout 5s "$@"; }
withdraw; control && voting 2 && right "c5 votes again"
withdraw --force; voting 1 && right "c5 votes again"
echo "--- apply"; ctl recover apply recovery --timeout 5s
echo "--- draft"; ctl recover draft second --remove c7 --accept-loss --timeout 5s
must ctl keygen controller c8 t/c8 --at dc3=127.0.0.1:7580; must change --remove-controller c7 --add t/c8/c8.pub
must ctl join t/c8 t/plan t/trust; start c8
stop c5; echo "--- unseal"; ctl recover unseal t/c5 --abandon; start c5; must await 20 says '[12] more may fail' ctl status
withdraw --force; voting 2 && right "c5 votes again"
ctl status | cut -c 1-250
bug "the cluster has saved versions and begun an epoch that make the order void, and no command lifts the seal of c5"
