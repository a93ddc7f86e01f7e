#!/bin/bash
# With c1 and c2 lost, a forced change replaces c3 by a controller that never starts, so the new epoch has no block. The four survivors give
# stale answers. A recovery with no loss is applied, and its new controllers have yet to start. CONTROL=1: c3 is lost with no such change.
# Right: until the first block, reads are stale.
. "$(dirname "$0")/../cluster.sh"
triangle; cluster; crash c1 c2; third=c3
if ! control; then
	newcomers 127.0.0.1 9; rm -r new; third=n9
	must ctl plan draft swap --force --remove-controller c3 --add t/n9/n9.pub; sign swap; ctl plan apply swap --force --timeout 8s > apply.log 2>&1
	for c in c4 c5 c6 c7; do must await 10 grep -q 'new epoch' $c.log; done
fi
crash c3; sleep 1; must await 10 says STALE ctl link a 1
newcomers 127.0.0.1 1 2 3
must ctl recover draft recovery --remove c1,c2,$third --add new; grep 'is lost' step.log; sign_order recovery
must ctl recover apply recovery
await 8 says STALE ctl link a 1 && right "reads are stale"
ctl link a 1
bug "reads fail after an order that loses nothing, though four survivors run"
