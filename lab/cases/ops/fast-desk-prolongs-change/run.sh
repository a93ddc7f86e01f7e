#!/bin/bash
# A desk whose clock is a year ahead drafts a change of the plan.
# Right: the change expires in a day. CONTROL=1: the clock is right.
# It was once good for a year and a day.
. "$(dirname "$0")/../../admitted/cluster.sh"
triangle; found; start $ALL; well
mkdir fast; control && ahead=0 || ahead=$((365 * 86400)); clock "$BIN/cairnctl" $ahead fast/cairnctl
BIN=$PWD/fast must ctl plan draft dearer --wire a,2,c,2,60
hours=$((($(date -d "$(ctl plan check dearer --json | jq -r .expires)" +%s) - $(date +%s) + 1800) / 3600))
[ $hours = 24 ] && right "it expires in a day"
bug "it expires in $hours hours"
