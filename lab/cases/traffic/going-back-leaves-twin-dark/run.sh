#!/bin/bash
# Promise (docs/operating/upgrade.md#going-back, and docs/installing/open-vswitch.md#your-own-traffic): one can go back, and the operator's fast-failover groups may watch a twin.
# A link with a twin is down while its switch goes back to the agent of 17bc9f12. The link then returns.
# Right: the operator's packets take it again, by their group.
# Instead: the twin is never live again, so the group drops them all, though the link is usable.
# Cause: survey.mendTwin in agent/internal/layout/twin.go gives the twin a BFD session that nobody answers. The earlier agent does not know it, and nothing else removes it.
# CONTROL=1: the link returns before the switch goes back.
RELEASE=17bc9f12; . "$(dirname "$0")/../../released.sh"
. "$(dirname "$0")/../../ovs/lib.sh"; . "$LIB/probe.sh"
TWINS=1 network "$WEST $EAST" "w-e:1"; own_port w a; own_port e c; agents
ofctl w add-group group_id=1,type=ff,bucket=watch_port:e-twin,output:e-twin || broken "no group"
flow w in_port=a,actions=group:1; flow e in_port=w-twin,actions=output:c
within 20 reaches h-a h-c || broken "the twin carries nothing"
at e ip link set dev w down; within 20 not usable w e || broken "the link stays up"; sleep 2
! control || { at e ip link set dev w up; within 30 reaches h-a h-c || broken "the twin does not return"; }
end TERM agent-w; BIN=$RELEASED agent w
at e ip link set dev w up; within 30 usable w e || broken "the link does not return"
within 10 reaches h-a h-c || bug "after going back the link is usable, and its twin is never live again"
right "the twin carries again"
