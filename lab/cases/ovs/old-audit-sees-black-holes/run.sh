#!/bin/bash
# The controllers and agents are new, and cairnctl is still that of 13b75d06, as between steps of the upgrade. The service pay carries, through an ingress filter.
# CONTROL=1: the agents are still the released ones. RELEASED=FOLDER has the released programs. Right: the old audit reports no fault.
. "$(dirname "$0")/../../released.sh"
. "$(dirname "$0")/../lib.sh"; . "$LIB/probe.sh"
[ -x "$RELEASED/cairnctl" ] || broken "RELEASED names no programs"
network "$WEST $EAST" "w-e:1"; hosts; flow w table=250,priority=10,tcp,tp_dst=23,actions=drop
if control; then for sw in w e; do BIN=$RELEASED agent $sw; done; fi
agents; change --service "$PAY,from_port=host,to_port=host,to_mac=$MAC"; carried; sleep 3
audit; [ "$AUDIT" = 0 ] || broken "the new audit finds a fault"
BIN=$RELEASED; ctl trace pay; audit
[ "$AUDIT" != 1 ] || bug "the released audit reports a fault in a sound network"
right "the released audit reports no fault"
