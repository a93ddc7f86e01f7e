#!/bin/bash
# The data of c4 to c7 was once copied to volumes, which were mounted over the old folders. A policy is certified. Then dc1 is lost, and the four
# boot without their volumes, so they do not start. The operators seal them by hand, and recover with no --accept-loss.
# Right: `seal` refuses until the volumes are mounted, and the order keeps the policy. CONTROL=1: the volumes are mounted at the boot.
. "$(dirname "$0")/../../admitted/cluster.sh"
switches a,west,edge b,west,firewall c,east,edge; links a,1,b,1,10 b,2,c,1,10 a,2,c,2,5
cluster; LEFT="c4 c5 c6 c7"
attach() { for c in $LEFT; do must mount --bind volume-$c t/$c/data; done; }
stop $LEFT; for c in $LEFT; do must cp -a t/$c/data volume-$c; done; attach; start $LEFT; well 60
must change --policy west,east,firewall
crash $ALL; rm -rf runtime/* t/receipts   # Another desk made the change.
control || for c in $LEFT; do must umount t/$c/data; done
name=$(ctl recover begin r | grep -oE -- '--for [^ ]+' | cut -d' ' -f2)
if ! ctl recover seal t/c4 c4.sealed --for $name > seal.log 2>&1; then
	! control && grep 'no volume is mounted' seal.log || bug "seal fails: $(cat seal.log)"
	attach; must ctl recover seal t/c4 c4.sealed --for $name
fi
for c in c5 c6 c7; do must ctl recover seal t/$c $c.sealed --for $name; done
must ctl recover draft r ./*.sealed --remove c1,c2,c3; head -n 1 step.log; sign_order r
for c in $LEFT; do must ctl recover apply r t/$c; done
mountpoint -q t/c4/data || attach
start $LEFT; await 60 holds true plan show || { tail -n 1 c4.log; bug "the order was drafted from old copies, and the cluster does not go on from it"; }
says 'policies 1' ctl plan show || bug "a recovery that accepted no loss has lost a certified policy"
right "the policy is kept"
