#!/bin/bash
# A recovery is finished, and all seven vote. c5 keeps its file "seal", which binds it to nothing now. That file is then emptied.
# Right: a controller whose folder is damaged starts, catches up and rejoins. CONTROL=1: its file "owner" is emptied instead.
. "$(dirname "$0")/../cluster.sh"
triangle; cluster; newcomers 127.0.0.1 1 2 3; sleep 1
crash c1 c2 c3; sleep 2
must ctl recover draft recovery --remove c1,c2,c3 --add new; sign_order recovery; join_order recovery n1 n2 n3
must ctl recover apply recovery; well; must ctl drain a 2 $ONCALL
stop c5; control && file=owner || file=seal
[ -s t/c5/data/$file ] || right "no $file is left"
: > t/c5/data/$file; start c5
await 15 says '2 more may fail' ctl status && right "c5 votes again"
tail -n 1 c5.log; stop c5 2> /dev/null
ctl recover apply recovery t/c5; ctl recover unseal t/c5 --abandon; start c5
await 10 says '2 more may fail' ctl status && right "the commands that it names mend it"
bug "a damaged seal of a finished recovery keeps c5 from starting, and neither command that it names mends it"
