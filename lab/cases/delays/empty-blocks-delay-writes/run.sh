#!/bin/bash
# Promise: "With 5 honest controllers connected, valid updates commit within 500 ms." The documents except an outage's backlog of reports.
# An idle cluster, with no switch and so no backlog. Three controllers crash, and the leader is not among them. After 100 s one returns.
# As soon as a linearizable read succeeds, so that five are connected and reads are fresh, an application makes one small write.
# Right: it is saved in about the usual time; the case allows 2 s.
# Instead: it takes many seconds, in proportion to the outage's length. Switches' reports are in the same queue.
# Cause: a leader with no quorum goes on signing an empty cut every 50 ms (Term.propose in internal/replica/lanes/lead.go), up to limits.horizon,
# which is 2,304. If its term lasts, each of those is voted on and made a version before anything new.
# CONTROL=1: the leader is among the three.
# needs: cores=2 seconds=130 prompt
[ -n "$INSIDE" ] || export CASES=$(realpath "${2:?usage: run.sh PROGRAMS CHECKOUT}")/lab/cases
. "$CASES/clients/applications.sh"
found; start $ALL; well; grant shop anywhere
rows s 1 1 > first.csv; rows s 2 2 > second.csv; put shop first.csv > put.log || setup_failed "$(cat put.log)"; sleep 2
version() { ctl link a 1 --json "$@" | jq .version | grep .; }
leader=$(ctl status | sed -n 's/.*leader \(c[0-9]\).*/\1/p'); [ -n "$leader" ] || setup_failed "no leader"
victims=($(printf '%s\n' $ALL | grep -vx $leader | head -3)); [ -z "$CONTROL" ] || victims[2]=$leader
kill -9 $(for c in "${victims[@]}"; do echo "${PID[$c]}"; done); crash "${victims[@]}"
sleep 100; before=$(version) || setup_failed "no stale answer"
start "${victims[0]}"
end=$((SECONDS + 60)); until version --linearizable > /dev/null 2>&1; do [ $SECONDS -lt $end ] || setup_failed "the quorum did not return"; sleep 0.05; done
echo "the outage began at version $before; now: $(ctl link a 1 | head -1)"
began=$(date +%s%N); put shop second.csv; took=$((($(date +%s%N) - began) / 1000000))
[ $took -le 2000 ] || too_late "with five controllers connected and nothing else to save, a write took $took ms"
echo "RIGHT: the write took $took ms"
