#!/bin/bash
# After the nightly backup an application saves a service, which the archive has. One byte of the archive goes bad, in a block from
# before the backup. Every controller's disk is then lost, and the operators recover from the backup and the archive. CONTROL=1: no byte goes bad.
# Right: the service is kept, since the backup and the archive's sound blocks lead to it. Or else the draft names the damage.
. "$(dirname "$0")/../cluster.sh"
triangle; cluster; mirror; must mirror_fresh
must ctl keygen application shop shop; cp t/trust shop/; must change --add shop/shop.pub --grant shop,anywhere; sleep 3
log=$(ls t/archive/*.log | tail -n 1); early=$(($(stat -c %s $log) / 2))
must ctl backup t/c1 nightly
printf 'name,prefix,from,to\npay,10.2.0.0/24,a,c\n' > orders.csv
sleep 1; must as shop service put orders.csv --key shop/application.key; cat step.log
must await 10 says 'put pay' ctl history shop/
stop mirror; crash $ALL; rm -rf t/c?/data
control || printf "\\$(printf %o $(($(od -An -tu1 -j $early -N 1 $log) ^ 1)))" | dd of=$log bs=1 seek=$early conv=notrunc status=none

must ctl restore nightly t/c1; start c1; newcomers 127.0.0.1 2 3 4 5 6 7; must await 20 says STALE ctl link a 1
ctl recover draft recovery nightly t/archive --accept-loss --remove c2,c3,c4,c5,c6,c7 --add new > draft.log 2>&1; head -n 4 draft.log
! control && grep -q "$(basename $log)" draft.log && right "the draft names the damaged file"
sign_order recovery; join_order recovery n2 n3 n4 n5 n6 n7; must ctl recover apply recovery; well
must ctl service list shop --linearizable; cat step.log
grep -q '^shop/pay ' step.log && right "the service is kept"
bug "the recovery lost a saved service that its evidence held, and said nothing of the damage"
