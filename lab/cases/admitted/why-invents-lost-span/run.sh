#!/bin/bash
# A backup is taken, and later a cut moves the route from a to c for a while. Every controller's disk is then lost, and the cluster
# is recovered from the backup. The archive runs throughout. CONTROL=1: the archive is given as evidence too, so nothing is given up.
# Right: why, for the seconds of the cut, gives the change as it did before the recovery, or says that it cannot.
PROGRAM=rig
. "$(dirname "$0")/../cluster.sh"
why() { ctl why a c $(date +%FT%T -d @$since) --for ${span}s; }
triangle; cluster; mirror; must mirror_fresh; rig; sleep 1
must ctl backup t/c1 nightly.bak; sleep 2
since=$(date +%s); sw pull a 1; must await 20 unusable a 1; sw plug a 1 b 1; must await 20 usable a 1; span=$(($(date +%s) + 1 - since)); sleep 3
echo "--- before the recovery"; why | tee before.log; grep -q 'now down' before.log || unfit "why does not show the cut"

crash $ALL; rm -rf t/c?/data; must ctl restore nightly.bak t/c1; start c1; newcomers 127.0.0.1 2 3 4 5 6 7; sleep 2
must ctl recover draft r nightly.bak $(control && echo t/archive) --remove c2,c3,c4,c5,c6,c7 --add new --accept-loss
first=$(grep -oP 'starts as version \K[0-9]+' step.log)
sign_order r; join_order r n2 n3 n4 n5 n6 n7; must ctl recover apply r; well 40
must await 30 ctl link a 1 --mirror 127.0.0.1:7480 --version $first; sleep 3
echo "--- after it"; must why; cat step.log
grep -qiE 'now down|NOT SEARCHED|given up|gave up' step.log && right "why gives the change, or says what it cannot tell"
bug "why hides the cut, and gives for that time the route of a version that was made only afterwards"
