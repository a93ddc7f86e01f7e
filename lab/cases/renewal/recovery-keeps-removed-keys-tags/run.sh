#!/bin/bash
# Promise (docs/reference/paths.md): when "any key is removed, revoked or replaced", every path gets new tags at its re-optimization.
# The service pay goes w - fw - e, and x has a link to e. Three controllers, each of which can compute every tag, are lost, and a recovery removes them.
# 15 s later x puts frames on its link, with its own token and the tag that pay had before.
# Right: none comes to pay's host.
# Instead: 20 of 20 do, past the firewall, until the plan is next changed. Nothing tells the operators to change it.
# Cause: only Editor.applyChange calls keepSeed (internal/state/view/seed.go), and a recovery's order does not come that way.
# CONTROL=1: the plan is changed after the recovery.
. "$(dirname "$0")/../lib.sh"
must() { "$@" > step.log 2>&1 || { cat step.log; broken "$*"; }; }
network "$WEST $FW x,west,edge $EAST" "w-fw:1 fw-e:1 x-e:1" "$POLICY"; hosts; agents
change --service "$PAY,$ENDS"; carried; sleep 6; header_works
OLD=$(last_header); sleep 1
end KILL c5 c6 c7
within 30 ctl recover draft r --remove c5,c6,c7 || must ctl recover draft r --remove c5,c6,c7
for n in 1 2; do must ctl recover sign r --key t/operators/operator$n.key; done
must ctl recover apply r
within 40 shows '1 more may fail' ctl status || broken "the cluster is not well"
! control || visitor
sleep 15; carried; ctl service status pay
TOKEN=$(token e x); [ -n "$TOKEN" ] || broken "e has no gate for x"
send x:e "${OLD:0:12}${TOKEN//:/}${OLD:24}"
[ "$DELIVERED" = 0 ] || bug "15 s after a recovery removed three controllers, a tag that they knew takes $DELIVERED of 20 packets from x to pay's host, $BYPASSED of them past the firewall"
right "the old tag is gone"
