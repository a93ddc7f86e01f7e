#!/bin/bash
# Promises: a command's success stands, and "a program that meets later rules" says so (docs/reference/view.md#versions-of-the-rules).
# The cluster is under rules version 5. A crew drains a duct. The next shift's laptop still has the cairnctl of 17bc9f12, and undrains the duct.
# Right: the drain ends, or the command fails.
# Instead: it says "Change ... is certified" and exits with 0, and every link of the duct stays drained. So does `undrain SWITCH PORT`.
# Cause: the old program drops PlanPort.duct as it decodes the head, so its undrain names the links' own drains. Plan.editDrains
# (internal/state/plan/drain.go) takes an undrain that matches no drain. Only the operators' changes are refused for being drafted under earlier rules.
# CONTROL=1: the present cairnctl undrains.
# needs: cores=2 seconds=90
RELEASE=17bc9f12; . "$(dirname "$0")/../../released.sh"
export CHECKOUT=${CHECKOUT:-$(realpath "$2")}
. "$CHECKOUT/lab/cases/admitted/cluster.sh"
switches a,west,edge b,west,core c,east,edge
table links a,a_port,b,b_port,cost,duct a,1,c,1,10,bridge a,2,b,1,50,road b,2,c,2,50,road
lab
await 30 usable a 1 || unfit "the link does not come up"
must ctl drain --duct bridge --for 48h --reason 'bridge crew' $ONCALL
LAPTOP=$RELEASED; ! control || LAPTOP=$BIN
"$LAPTOP/cairnctl" --config t/client.toml undrain --duct bridge $ONCALL || right "the undrain fails"
await 5 usable a 1 || bug "undrain exited with 0, and the duct is still drained: $(drains)"
right "the drain has ended"
