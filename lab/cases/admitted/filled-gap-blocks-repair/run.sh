#!/bin/bash
# A site is lost and the cluster is recovered with no loss. The mirror leaps to the new epoch, and fills the gap behind it.
# Later one byte near the start of the log that follows the leap is damaged. The controllers still have every block.
# CONTROL=1: the byte is near the end of that log. Right: the archive is repaired, and gives a version of that log.
PROGRAM=rig
. "$(dirname "$0")/../cluster.sh"
past() { ctl link a 1 --mirror 127.0.0.1:7480 --version $cut; }
whole() { ctl history a 1 > history.log && ! grep -q 'NOT SEARCHED' history.log && past; }
triangle; cluster; mirror; must mirror_fresh; rig
for s in a b c a b c; do sw flows $s 520 2000; must await 40 settled $s; done   # So a block or two commit before the gap is fetched.
crash c1 c2 c3; newcomers 127.0.0.1 1 2 3; sleep 2
must ctl recover draft r --remove c1,c2,c3 --add new; sign_order r; join_order r n1 n2 n3; must ctl recover apply r; well 40
must await 20 usable a 1; sleep 6
sw pull a 1; must await 10 unusable a 1; cut=$(ctl link a 1 --json | jq .version)
must await 20 whole

file=$(ls t/archive/*.log | tail -1); at=$(control && echo $(($(stat -c %s $file) * 3 / 4)) || echo 200)
printf "\\$(printf %o $(($(od -An -tu1 -j$at -N1 $file) ^ 1)))" | dd of=$file bs=1 seek=$at conv=notrunc status=none
sleep 15; cut=$((cut - 1))   # The mirror remembers the versions that it was last asked for.
await 25 whole && right "the archive is whole again"
ls t/archive; past; grep 'NOT SEARCHED' history.log; grep 'cannot fill' mirror.log | tail -1
bug "the archive never repairs the log, though the controllers have every block"
