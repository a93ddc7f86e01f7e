#!/bin/bash
# The remainder of new-key-keeps-thiefs-flows. The view says, under a's first key, that a forwards, and its bridge lacks the flows, as it would if
# a thief had reported that. The operators replace that key, so a is "restored", and its flows are in doubt.
# Right: service status no longer says that the service carries. CONTROL=1: the cluster has once been recovered.
. "$(dirname "$0")/../lib.sh"
network "w,west,edge a,west,core e,east,edge" "w-a:1 a-e:1" "" "$PAY"; hosts; agents; carried
if control; then
	end KILL c5 c6 c7; sleep 4
	{ ctl recover draft r --remove c5,c6,c7 && ctl recover sign r --key t/operators/operator1.key && ctl recover sign r --key t/operators/operator2.key &&
		ctl recover apply r; } > r.log 2>&1 || broken "$(cat r.log)"
	sleep 12; carried
fi
within 20 carrying pay || broken "the service is not listed as carrying"
end KILL agent-a; ofctl a/cairn del-flows table=8
"$BIN/cairnctl" keygen switch a new > /dev/null || broken "no key"; change --add new/a.pub; sleep 15
ctl switch a --json | jq -e .switch.restored > /dev/null || broken "a is not in doubt"
send h-w; [ "$DELIVERED" = 0 ] || broken "packets still arrive"
ctl switch a; ctl service status pay
carrying pay && bug "the controllers take flows that are in doubt for the switch's, and say that a service carries which delivers nothing"
right "the service is not said to carry"
