#!/bin/bash
# An application's service avoids the link w-a, and goes by b. With the released cairnctl, the operators draft and sign a change that
# retires that link, and are shown no harm. They apply it once the controllers are upgraded.
# Right: apply names the service, or it goes on carrying. CONTROL=1: the new cairnctl drafts and signs.
# RELEASED=FOLDER has the programs of 13b75d06. Otherwise they are built from the checkout's history.
. "$(dirname "$0")/../../released.sh"
. "$(dirname "$0")/../lib.sh"
. "$LIB/upgrade.sh"
square; application shop anywhere
put shop name,prefix,from,from_port,to,to_port,to_mac,avoid_links web,10.3.0.0/24,w,host,e,host,$MAC,w:a || broken "not saved"
vsctl w del-port br0 a; at w ip link set dev a down; within 10 not usable w a || broken "the link stays up"
control && new_controllers
within 30 reaches 10.3.0.2 || broken "the service carries nothing"
{ ctl plan draft retire --unwire w,a && ctl plan sign retire --key t/operators/operator1.key && ctl plan sign retire --key t/operators/operator2.key; } > told.log 2>&1 ||
	broken "$(cat told.log)"
control || new_controllers
within 30 reaches 10.3.0.2 || broken "the service carries nothing"
ctl plan apply retire >> told.log 2>&1; applied=$?; cat told.log
grep -q shop/web told.log && right "the operators were told of the service"
[ $applied = 0 ] || broken "not applied"
finalize; for s in $SWITCHES; do move $s; done
sleep 5; within 20 reaches 10.3.0.2 && right "the service carries"
ctl service status shop/web
bug "the change stopped a service, which neither the signers nor the one who applied it were told of"
