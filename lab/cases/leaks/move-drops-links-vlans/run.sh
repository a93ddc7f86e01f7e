#!/bin/bash
# Promise: the move adopts a link "with a twin in your bridge under the same number", and you then "do nothing"; the dry run lists what
# will need your work (operating/moving-a-switch.md#what-changes). "A twin takes the OpenFlow number that its port had, so your flows go on working."
# The operator's bridges switch their own VLANs with NORMAL. The link w-e is a trunk for VLAN 10 alone, so that each site's VLAN 20 stays
# at its site. Both switches are moved by the manual.
# Right: VLAN 10 crosses the link and VLAN 20 does not, as before; or the move refuses.
# Instead: the twin is a trunk for every VLAN. The frames of w's VLAN 20 come to the hosts in e's. Neither the dry run nor the move says a word.
# ACCESS=1 shows the other harm: where the link is an access port (tag=10), moving one end stops the operator's own traffic on it for good.
# Cause: layout.edit.takeOver (agent/internal/layout/adopt.go) takes the Port row, with its tag, trunks and vlan_mode, into Cairn's bridge,
# and survey.mendPatches (mend.go) makes the twin a bare port. move.Prepare (agent/internal/move/move.go) never reads those columns.
# CONTROL=1: the switches are not moved. RELEASED=FOLDER has the programs of 5be4ffd7, which are otherwise built from the checkout.
RELEASE=5be4ffd7
export CHECKOUT=${CHECKOUT:-$(realpath "$2")}
. "$CHECKOUT/lab/cases/released.sh"
. "$CHECKOUT/lab/cases/use/lib.sh"
. "$LIB/upgrade.sh"
network "w,west,edge e,east,edge" "w-e:1"
for s in w e; do
	for v in 10 20; do space $s$v; veth $s v$v $s$v eth0; light $s$v eth0; plug $s v$v tag=$v; done
	flow $s priority=0,actions=NORMAL
done
kind=trunks; [ -z "$ACCESS" ] || kind=tag
vsctl w set Port e $kind=10; vsctl e set Port w $kind=10
agents
crosses() { shows "^e$1 10 " frames w$1 10.9.0.2 e$1; }
within 10 crosses 10 && not crosses 20 || broken "the VLANs are not as set"

say "the upgrade"
new_controllers; finalize
if ! control; then
	for s in w $([ -n "$ACCESS" ] || echo e); do move $s; cat move-$s.log; done
fi
within 20 usable w e || broken "the link is not usable"
sleep 2
for v in 10 20; do echo "VLAN $v from w: $(frames w$v 10.9.0.2 e10 e20)"; done
crosses 20 && bug "after the move VLAN 20 crosses a link that was a trunk for VLAN 10 alone"
within 15 crosses 10 || bug "the move stopped the operator's own VLAN on the link"
right "the link carries the operator's VLANs as before"
