#!/bin/bash
# needs: cores=4 seconds=90 prompt
#
# Promise: With five honest controllers connected, 99% of updates commit within 500 ms and reads are fresh, also while
# others catch up. docs/installing/requirements.md asks for 40 Mbit/s between sites at a low rate.
#
# Seven controllers are placed 3+2+2, with trunks of 40 Mbit/s that queue for 200 ms. The view has 70 MB, as at the brief's size,
# and the switches make 100 changes a second. Two controllers restart with empty disks, in up to eight rounds.
# It needs a race, and shows in nearly half of the rounds.
#
# Right: the other five go on as before.
# Instead: for a second or two they have no quorum. Fresh reads are tagged stale, and several percent of the updates of those
# 5 s take 500 ms to 1 s.
#
# Cause: catchup.Follower.fetchPieces (internal/replica/catchup/pieces.go) asks every peer for `window` pieces, 2 MiB, at once,
# whatever the peer's distance or lag, although a peer in its own site could give it all. Four or five remote peers so put 8 to 10 MiB into two trunks
# for each follower, which is 0.8 to 1.2 s of each. Server.Serve allows each peer 80 MB a second, and the Bulk connections
# share the trunks with the votes of the follower's healthy neighbours, which the quorum needs.
#
# CONTROL=1 restarts the same controllers with their disks.
. "$(dirname "$0")/../lib.sh"; . "$LIB/sites.sh"
found 7 60; start $ALL; well; load -fill 480 -rate 100; narrow "${RATE:-40mbit}" "${QUEUE:-200ms}"; sleep 5
missed=0
for pair in "c1 c4" "c5 c6" "c2 c3" "c1 c4" "c5 c6" "c2 c3" "c1 c3" "c2 c6"; do
	from=$(wc -l < load.log); crash $pair
	[ -n "$CONTROL" ] || for c in $pair; do rm -rf t/$c/data/*; done
	start $pair; sleep 5.5
	read -r saved late worst stale < <(tail -n +$((from + 1)) load.log | head -5 | tr '=:' '  ' |
		awk '{s += $4; l += $6; if ($12 > m) m = $12; for (i = 17; i < NF; i++) if ($i == "read-stale") r += $(i + 1)} END {print s + 0, l + 0, m + 0, r + 0}')
	echo "$pair: $late of $saved updates in 5 s took over 500 ms, the slowest $worst; $stale of 50 reads were stale"
	[ $((late * 100)) -le "$saved" ] || missed=$((missed + 1))
	[ $missed -lt 2 ] || too_late "in two rounds, over 1% of the updates took over 500 ms"
	well
done
