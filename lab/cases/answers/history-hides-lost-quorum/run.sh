#!/bin/bash
# Promise (docs/operating/mirror.md): a service's history is `unknown` where "nothing was certified for 20 s".
# Three controllers crash, and the leader is not among them. There is no quorum for 40 s. Two seconds in, both links of the service's first
# switch are cut, so no packet arrives. Then one controller returns, and afterwards the links are mended.
# Right: the history of the whole time calls those 40 s unknown (or down).
# Instead: it calls them "protected", and sums up with "unknown for 0s", and down only from the quorum's return.
# Cause: a leader with no quorum goes on signing an empty cut every 50 ms, each with the time of its clock, for up to 115 s (Term.propose in
# internal/replica/lanes/lead.go, bounded only by limits.horizon). If its term lasts, they all become versions once the quorum is back. chronicle.visit
# (internal/mirror/servicehistory.go) finds a time with no quorum only by a gap between two versions' dates, and there is none.
# CONTROL=1: the leader is among the three, so that nobody dates any block meanwhile.
# needs: cores=2 seconds=80
[ -n "$INSIDE" ] || export CASES=$(realpath "${2:?usage: run.sh PROGRAMS CHECKOUT}")/lab/cases
. "$CASES/ovs/lib.sh" || exit 2; . "$LIB/probe.sh"
network "$WEST a,west,core b,west,core $EAST" "w-a:1 a-e:1 w-b:5 b-e:5"
customer w p; customer e r; agents
sed -i 's/^archive = false/archive = true/' t/mirror.toml
"$BIN/cairn" mirror --config t/mirror.toml >> mirror.log 2>&1 & PID[mirror]=$!
change --service "red,10.2.0.0/24,w,e,from_port=p,to_port=r,to_mac=$MAC"
within 30 shows ': protected 1,' ctl service status && within 30 shows 'reads are fresh' cat mirror.log || broken "the service is not protected"
sleep 3
leader=$(ctl status | sed -n 's/.*leader \(c[0-9]\).*/\1/p'); [ -n "$leader" ] || broken "no leader"
victims=($(printf '%s\n' c{1..7} | grep -vx $leader | head -3)); ! control || victims[2]=$leader
since=$(date -u -d '2 seconds ago' +%FT%TZ)
kill -9 $(for c in "${victims[@]}"; do echo "${PID[$c]}"; done); end KILL "${victims[@]}"; began=$SECONDS; say "${victims[*]} are down, and the leader was $leader"
sleep 2; at a ip link set dev w down; at b ip link set dev w down
sleep 2; probe h-p h-r; say "$GOT of the customer's 20 packets arrive"; [ "$GOT" = 0 ] || broken "packets still arrive"
sleep $((began + 40 - SECONDS)); say "$(ctl service status red | head -1)"; shows STALE ctl service status red || broken "there is a quorum"
controllers "${victims[0]}"
within 40 shows ' down ' ctl service status red --linearizable || broken "the quorum did not return"
at a ip link set dev w up; at b ip link set dev w up; carrying 1
within 20 shows ', fresh' ctl service status red --mirror 127.0.0.1:7480 || broken "the mirror is not fresh"; sleep 1
ctl service history red --since "$since" | grep -v '^  *[a-z]* signed'
admitted=$(ctl service history red --since "$since" --json | jq '.down_ms + .unknown_ms' | grep .) || broken "no history"
[ "$admitted" -ge 20000 ] || bug "no packet arrived for 38 s, in which nothing was certified, and the history has $admitted ms as down or unknown"
right "the history does not vouch for that time"
