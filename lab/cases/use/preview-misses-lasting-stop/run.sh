#!/bin/bash
# An application's service avoids the link w-a, and goes by b. While b-e is down for a moment, the operators retire w-a.
# Right: the draft or apply names the service, or it carries again once b-e is back.
# CONTROL=1: b-e is back before the draft.
. "$(dirname "$0")/../lib.sh"
square; application shop anywhere
put shop name,prefix,from,from_port,to,to_port,to_mac,avoid_links web,10.3.0.0/24,w,host,e,host,$MAC,w:a || broken "not saved"
within 30 reaches 10.3.0.2 || broken "the service carries nothing"
vsctl w del-port a; at w ip link set dev a down; at b ip link set dev e down
within 10 not usable w a && within 10 not usable b e || broken "the links stay up"
mend() { at b ip link set dev e up; within 40 usable b e || broken "b-e does not return"; }
control && mend
ctl plan draft retire --unwire w,a > told.log 2>&1 || broken "$(cat told.log)"
commit retire >> told.log 2>&1; applied=$?; cat told.log
grep -q shop/web told.log && right "the operators were told of the service"
[ $applied = 0 ] || broken "not applied"
control || mend
within 25 reaches 10.3.0.2 && right "the service carries again"
ctl service status shop/web; within 20 shows arrives ctl route w e || broken "b-e is down again"
within 5 reaches 10.3.0.2 && right "the service carries again"
bug "the change stopped the service for good, and neither draft nor apply named it"
