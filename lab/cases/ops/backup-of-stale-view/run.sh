#!/bin/bash
# The nightly backup runs on a copy of a running controller's folder, on a controller that is stopped, and on one that has no quorum.
# Right: it fails each time, and still writes a file that can be restored. CONTROL=1: it runs straight after a change, succeeds, and holds that.
. "$(dirname "$0")/../../admitted/cluster.sh"
doubted() {
	ctl backup $1 $2 > backup.log 2>&1 && bug "the backup of $1 passes for a good one"
	grep 'not known to be current' backup.log && ctl inspect $2 > /dev/null || bug "$1: $(cat backup.log)"
}
triangle; cluster; must ctl backup t/c1 first
signal STOP c1; must cp -a t/c1 t/left-behind; signal CONT c1; control || stop c7
must change --wire a,2,c,2,60
if control; then
	await 20 eval 'ctl backup t/c7 nightly && rm -rf saved && ctl plan export saved --backup nightly && grep -q ,60 saved/links.csv' && right "a current backup passes"
	bug "a member's backup fails, or lacks the change"
fi
await 20 eval 'ctl backup t/c1 second && ! cmp -s <(ctl inspect first | grep ^version) <(ctl inspect second | grep ^version)' || unfit "c1 lacks the change"
doubted t/left-behind copied; doubted t/c7 stopped
stop c2 c3; must await 30 says 'not in touch with a quorum' tail -n 5 c1.log; doubted t/c1 cut-off
right "none passes for a good one"
