#!/bin/bash
# The driver of a takes 1.5 s to list its flows, and calls Reconcile every second. A service goes a-b-c. The link a-b gets dear,
# and then cheap again. Right: the service moves each time within 15 s, and b's unused rule goes within 20 s.
# CONTROL=1: Reconcile is called every 4 s.
. "$(dirname "$0")/../lib.sh"
toys; cluster; for s in a b c; do on $s -install -list 1500ms; done; settled 30 a b c || broken "the switches did not settle"; must up a 1
must change --service web,10.1.0.0/16,a,c; must await 20 '^b ' ctl trace web
while sleep $((${CONTROL:-0} * 3 + 1)); do for s in ${WHO:-a}; do tell $s reconcile; done; done & PID[loop]=$!
sleep 3; must saved a 10 cost 1 500
await 15 '^c +2 ' ctl trace web || bug "the service did not leave b"
flows() { ctl switch b --json | jq '.switch.flow_count // 0'; }
await 20 '^0$' flows || { left="b's unused rule stayed for 20 s"; echo $left; }
must saved a 10 cost 1 10
await 15 '^b ' ctl trace web || bug "the service did not return to b"
[ -z "$left" ] || bug "$left, though $(grep -c 'saved: reconcile' a.log) calls of Reconcile were certified"
right "the service moved twice"
