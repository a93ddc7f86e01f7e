#!/bin/bash
# Promise: the move adopts a link "with a twin in your bridge under the same number", and you then "do nothing" (operating/moving-a-switch.md);
# "your flows go on working" (installing/open-vswitch.md#your-own-traffic). The dry run lists what will need your work.
# The operator's own traffic from w to e has a fast-failover group: the direct link, or else by a. The switches are moved by the manual.
# Then the direct link is cut. Right: the traffic goes by a, as it did before the move.
# Instead: all of it is lost for as long as the link is down. The twin stays LIVE, so the group never fails over, and a controller of the
# operator's gets no word of the cut either.
# Cause: a twin is a patch port (survey.patches and mendPatches in agent/internal/layout), which always has a carrier, and nothing copies the
# link's state to it. move.Prepare (agent/internal/move/move.go) reads no group of the operator's, and warns of nothing.
# CONTROL=1: the switches are not moved. RELEASED=FOLDER has the programs of 5be4ffd7, which are otherwise built from the checkout.
RELEASE=5be4ffd7
export CHECKOUT=${CHECKOUT:-$(realpath "$2")}
. "$CHECKOUT/lab/cases/released.sh"
. "$CHECKOUT/lab/cases/use/lib.sh"
. "$LIB/upgrade.sh"
network "w,west,edge a,west,core e,east,edge" "w-a:1 a-e:1 w-e:1"
for s in w e; do space o-$s; veth $s own o-$s eth0; light o-$s eth0; plug $s own; done
ofctl w add-group 'group_id=1,type=ff,bucket=watch_port:e,output:e,bucket=watch_port:a,output:a' || broken "no group"
flow w priority=1,in_port=own,ip,actions=group:1; flow a priority=1,in_port=w,ip,actions=output:e; flow e priority=1,ip,actions=output:own
agents
own() { shows '^o-e 10 ' frames o-w 10.9.0.2 o-e; }
within 10 own || broken "the operator's traffic does not arrive"

say "the upgrade"
new_controllers; finalize
if ! control; then
	for s in $SWITCHES; do move $s; done; cat move-w.log
fi
within 20 usable w e && within 20 usable w a && within 20 usable a e && within 20 own || broken "the operator's traffic does not arrive"

say "the cut"
at e ip link set dev w down; within 10 not usable w e || broken "the link stays up"
within 10 own && right "the operator's traffic fails over"
ofctl w dump-ports-desc | grep -A2 '(e-twin)'; frames o-w 10.9.0.2 o-e
bug "since the move the operator's fast failover does not see a cut link, and their traffic is lost"
