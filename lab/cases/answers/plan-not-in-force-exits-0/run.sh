#!/bin/bash
# Promise: `plan apply` "says whether it is in force". docs/reference/limits.md admits the exit status.
# The switches hear nothing, and the operators add a policy that a service's path breaks.
# Right: a script can tell by the exit status that the service still goes round its firewall.
# Instead: apply prints NOT YET IN FORCE, and exits with 0.
# Cause: the outcome of awaitEnforcement (internal/cli/operate/enforce.go) is only printed.
# CONTROL=1: the switches hear.
[ -n "$INSIDE" ] || export CASES=$(realpath "${2:?usage: run.sh PROGRAMS CHECKOUT}")/lab/cases
. "$CASES/ovs/lib.sh" || exit 2; . "$LIB/probe.sh"
network "$WEST $FW $EAST" "w-e:1 w-fw:5 fw-e:5"
customer w p; customer e r; agents
change --service "red,10.2.0.0/24,w,e,from_port=p,to_port=r,to_mac=$MAC"; carrying 1
control || end KILL agent-w agent-e
ctl plan draft policy --policy $POLICY > /dev/null && for i in 1 2; do ctl plan sign policy --key t/operators/operator$i.key > /dev/null; done || broken "no change was signed"
ctl plan apply policy --force > apply.out 2>&1; status=$?; tail -2 apply.out; say "exit status $status"
grep -q 'is certified' apply.out || broken "the change was not applied"
! grep -q 'NOT YET' apply.out || [ $status != 0 ] || bug "apply exits with 0 though the policy is not in force"
right "the exit status agrees with what is in force"
