#!/bin/bash
# c4 to c7 survive a recovery with no loss. Later one change removes a stolen reader's key and revokes a switch. Two controllers are then lost, a
# third is replaced by one that never starts, and a second recovery with no loss is applied. CONTROL=1: the third is lost with no such change.
# Right: until the first block, stale reads have the revocation, and the removed key gets none.
. "$(dirname "$0")/../cluster.sh"
triangle; cluster; reader thief
crash c1 c2 c3; sleep 1; newcomers 127.0.0.1 1 2 3
must ctl recover draft first --remove c1,c2,c3 --add new; sign_order first
join_order first n1 n2 n3; must ctl recover apply first; well
must change --remove-key thief --revoke b --force; cp t/trust thief/

crash n1 n2; third=n3
if ! control; then
	newcomers 127.0.0.1 9; third=n9
	must ctl plan draft swap --force --remove-controller n3 --add t/n9/n9.pub; sign swap; ctl plan apply swap --force --timeout 8s > apply.log 2>&1
	for c in c4 c5 c6 c7; do must await 10 grep -q 'epoch=3' $c.log; done
fi
crash n3; sleep 1; rm -r new; newcomers 127.0.0.1 4 5 6
must ctl recover draft second --remove n1,n2,$third --add new; sign_order second; must ctl recover apply second
must await 10 ctl switch b
echo "--- The desk:"; ctl switch b; echo "--- The removed key:"; as thief switch b 2>&1 | head -n 2
says '"revoked": true' ctl switch b --json && ! as thief switch b > /dev/null 2>&1 && right "the answer is of the last version"
bug "all survivors answer from before the first recovery, and admit the removed key"
