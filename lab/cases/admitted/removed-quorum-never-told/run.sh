#!/bin/bash
# All seven controllers are down, and are taken for lost. The operators recover from a backup with seven new ones, add an operator, and save
# a drain. The old seven then come back, with the new ones in reach at all times.
# Right: "Removed controllers that return after a recovery learn of it, and stop voting." CONTROL=1: no operator is added.
. "$(dirname "$0")/../cluster.sh"
triangle; cluster; reader other; sleep 1; must ctl backup t/c1 nightly
crash $ALL; newcomers 127.0.0.1 1 2 3 4 5 6 7
must ctl recover draft recovery nightly --remove c1,c2,c3,c4,c5,c6,c7 --add new --accept-loss; sign_order recovery
must ctl join t/n1 t/plan recovery/trust; must ctl recover apply recovery t/n1; start n1; join_order recovery n2 n3 n4 n5 n6 n7
cp recovery/trust t/trust; well
control || { must ctl keygen operator dan dan; must change --add dan/dan.pub; well; }
must ctl drain a 2 --reason splicing $ONCALL; must says splicing ctl plan show

start $ALL; sleep 20
echo "--- 20 s later, a desk that still has the old trust file:"; { as other link a 1 --linearizable && as other plan show; } > answer 2>&1 || right "the removed controllers do not vote"
grep -E "^(version|drain)" answer; grep -q splicing answer && right "it has followed the recovery"
as other drain b 2 --reason lost $ONCALL | tail -n 1; sleep 3
echo "--- The recovered cluster:"; ctl status | cut -c 1-200
bug "the removed controllers are never told of the recovery: they give fresh answers and receipts beside the recovered cluster"
