#!/bin/bash
# The switch b is revoked while c6 and c7 are down. The other five are then lost, and a recovery from those two loses the change, so its
# order revokes b. An archive follows throughout, and the agents are paused. CONTROL=1: b is revoked only after the recovery.
# Right: the newest entry of the history of b's link says that it is out of use, as the view does.
PROGRAM=rig
. "$(dirname "$0")/../cluster.sh"
triangle; cluster; mirror; must mirror_fresh; rig; kill -STOP $(jobs -p | tail -n 1)   # Otherwise a reports the link down, some versions later.
stop c6 c7; control || must change --revoke b --force
crash c1 c2 c3 c4 c5; start c6 c7; newcomers 127.0.0.1 1 2 3 4 5
for c in c6 c7; do must await 20 ctl link a 1 --from $c; done
must ctl recover draft recovery --remove c1,c2,c3,c4,c5 --add new --accept-loss; grep REVOKES step.log; sign_order recovery
join_order recovery n1 n2 n3 n4 n5; must ctl recover apply recovery; well
control && must change --revoke b --force
VIA="--mirror 127.0.0.1:7480"
must await 30 unusable a 1 $VIA
whole() { ctl history a 1 $VIA > history.log 2>&1 && ! grep -q 'NOT SEARCHED' history.log; }
must await 30 whole
echo "--- The link:"; ctl link a 1 $VIA; echo "--- Its history:"; cat history.log
grep -m 1 ' a port 1 to ' history.log | grep -q revoked && right "the history has the change"
bug "the history, with no gap, ends with the link in use, and the view has it out of use"
