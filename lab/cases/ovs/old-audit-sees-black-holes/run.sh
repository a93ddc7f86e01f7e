#!/bin/bash
# The controllers are upgraded, and later the switches moved, while one cairnctl is still the last release's. The service pay carries, through an ingress filter.
# CONTROL=1: nothing is upgraded. RELEASED=FOLDER has the released programs.
# Right: the old audit passes until the upgrade is finalized. After that it may give no answer, but names no fault.
RELEASE=5be4ffd7; . "$(dirname "$0")/../../released.sh"
. "$(dirname "$0")/../lib.sh"; . "$LIB/probe.sh"; . "$LIB/upgrade.sh"
network "$WEST $EAST" "w-e:1"; hosts; flow w table=250,priority=10,tcp,tp_dst=23,actions=drop
agents; change --service "$PAY,$ENDS"; carried
control || new_controllers
carried; sleep 3
BIN=$RELEASED audit; [ "$AUDIT" = 0 ] || bug "the released audit exits with $AUDIT in a sound network"
! control || right "the released audit reports no fault"
finalize; move w; move e; flow w/cairn-ingress priority=10,tcp,tp_dst=23,actions=drop priority=0,actions=in_port; carried; sleep 3
audit; [ "$AUDIT" = 0 ] || broken "the new audit finds a fault"
BIN=$RELEASED ctl audit 2>&1 | tee told
! grep -Eq '^FAULT|have faults' told || bug "the released audit reports a fault in a sound network"
right "the released audit reports no fault"
