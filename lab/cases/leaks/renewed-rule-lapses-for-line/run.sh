#!/bin/bash
# Promise (docs/using/filters.md#ethernet-lines): "A rule for a port's address also judges the lines at that port".
# The ingress filter has a list of 20,000 barred sources. A program bars a port's UDP with a hard timeout of 4 s, and renews that rule every second, so it never lapses.
# The port has a line, whose customer sends UDP for 15 s. The agent runs throughout.
# Right: none arrives.
# Instead: every 4 s some do.
# Cause: the line's copy (ScreenedLine.flows in internal/switches/pipeline/lines.go) inherits the timeout, and a renewal does not change it, so it is not written again.
# It lapses while the line's gate stays, until the agent's next pass.
# CONTROL=1: the rule that is written every second has no timeout.
. "$(dirname "$0")/../../ovs/lib.sh"; . "$LIB/probe.sh"
network "$WEST $EAST" "w-e:1"; customer w a --filtered; customer e c
for i in {0..19999}; do echo "priority=3,ip,nw_src=172.16.$((i / 250)).$((i % 250)),actions=drop"; done > list.flows
ofctl w/cairn-ingress add-flows list.flows; flow w/cairn-ingress priority=0,actions=in_port
agents; change --service guest,e-line,w,e,from_port=a,to_port=c
within 30 reaches h-a h-c || broken "the line carries nothing"
timeout=4; ! control || timeout=0
bar="priority=5,$(from_port w a),udp,hard_timeout=$timeout,actions=drop"
while :; do flow w/cairn-ingress "$bar"; date +%s%3N >> renewals; sleep 1; done & PID[renewer]=$!
within 10 not reaches h-a h-c || broken "the rule drops nothing"
read -r sent lost gaps _ < <(python3 "$LIB/stream.py" "$W/ns" h-a h-c 15 1000 2> /dev/null) || broken "no packets were sent"
date +%s%3N >> renewals
awk 'NR > 1 && $1 - last > 3000 { exit 1 } { last = $1 }' renewals || unjudged "the rule was not renewed in time"
[ "$sent" = "$lost" ] || bug "$((sent - lost)) of $sent barred packets arrived, in $((gaps - 1)) spells, though the rule was renewed in time"
right "no barred packet arrived"
