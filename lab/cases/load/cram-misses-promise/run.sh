#!/bin/bash
# needs: cores=24 seconds=45 exclusive
# The reference storm, with two rounds of the tour of lies: the leader and its successor cram from before a burst until after it, with a stolen switch key.
# CONTROL=1: they tell no lie.
# Right: the p99 stays within 500 ms in every 5 s. The robbed switch's own waits are another matter.
. "$(dirname "$0")/../../verdicts.sh"
lab=$1/cairn-lab; W=$(mktemp -d); trap 'crashes; rm -rf "$W"' EXIT; cd "$W" || exit 2
"$lab" gen meridian net --seed 5 --seconds 20 > /dev/null || exit 2
echo at_ms,action,target,arg > net/faults.csv
[ -n "$CONTROL" ] || for at in 2000 12000; do
	printf '%s\n' "$at,lie,leader,cram" "$at,lie,next,cram" "$at,lie,next,jam" "$((at + 6000)),honest,all," >> net/faults.csv
done
"$lab" drill net --out out --rtt 10,20,25 2>&1 | tail -14
[ -f out/result.json ] || exit 2
jq -e '.harness.lag_ms.p99 < 100' out/result.json > /dev/null || unjudged "the machine is too busy to tell"
jq -e '.latency_ms.worst_window_p99 <= 500' out/result.json > /dev/null || too_late "promise 4 is broken"
