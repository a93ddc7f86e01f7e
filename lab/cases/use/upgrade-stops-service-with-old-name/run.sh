#!/bin/bash
# Under the released programs, two services avoid the link w-a: the operators' "pay", and an application's "shop/web". That link is
# later retired, which those programs allow, and both go on carrying by b. The cluster is then upgraded by the manual.
# Right: both still carry. CONTROL=1: the link's cable is pulled, but it stays in the plan.
# RELEASED=FOLDER has the programs of 13b75d06. Otherwise they are built from the checkout's history.
. "$(dirname "$0")/../../released.sh"
. "$(dirname "$0")/../lib.sh"
. "$LIB/upgrade.sh"
square; application shop anywhere
H=name,prefix,from,from_port,to,to_port,to_mac,avoid_links
put shop $H web,10.3.0.0/24,w,host,e,host,$MAC,w:a || broken "not saved"
ctl plan export now > /dev/null || broken "no export"
printf '%s\n' $H pay,10.2.0.0/24,w,host,e,host,$MAC,w:a > now/services.csv; change --network now
both() { reaches 10.2.0.2 && reaches 10.3.0.2; }
within 30 both || broken "the services carry nothing"
vsctl w del-port br0 a; at w ip link set dev a down; within 10 not usable w a || broken "the link stays up"
control || change --unwire w,a
sleep 3; both || broken "the released programs stopped a service"

say "the upgrade"
new_controllers; finalize
for s in $SWITCHES; do move $s; done
within 30 usable w b && within 30 usable b e || broken "the links are not usable"
sleep 10; ctl service status
within 15 both && right "both services carry"
frames h-w 10.2.0.2 h-e; frames h-w 10.3.0.2 h-e; ctl service status pay
bug "the upgrade stopped services that carried, and nothing in the network has changed"
