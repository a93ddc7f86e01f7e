#!/bin/bash
# A bad time server sets the controllers' clocks an hour ahead for a moment, and they are then put right. Block time follows them, and falls again.
# A cut then moves the route from a to c. CONTROL=1: the clocks stay right.
# Right: why, for a span from before that moment until after the cut, lists the change or prints NOT SEARCHED.
PROGRAM=rig
. "$(dirname "$0")/../cluster.sh"
clocks() { local c pids; for c in $ALL; do pids+=" ${PID[$c]}"; done; signal STOP $ALL; must python3 "$CASES/../core/clock-glitch-revives-drain/clock.py" $1 $pids; signal CONT $ALL; }
lead() { echo $(($(date +%s -d "$(ctl link a 1 --json | jq -r .time)") - $(date +%s))); }
ahead() { [ $(lead) -ge 3000 ]; }
level() { holds true link a 1 && [ $(lead) -le 1 ]; }
triangle; cluster; mirror; must mirror_fresh; rig; sleep 2
since=$(date +%s)
control || { clocks 3600; must await 30 ahead; }
clocks 0; must await 30 level; must await 20 usable a 1; sleep 2
sw pull a 1; must await 20 unusable a 1
sleep 4; must ctl history a 1 --limit 2; grep -v signed step.log
cut=$(date +%s -d "$(awk '/: down/ { print $1; exit }' step.log)")
must ctl why a c $(date +%FT%T -d @$since) --for $((cut + 2 - since))s; cat step.log
grep -qE 'now down|NOT SEARCHED' step.log && right "why lists the change"
bug "the route changed within the span, and why says that it searched all of it and found no such change"
