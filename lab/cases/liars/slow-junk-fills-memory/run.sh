#!/bin/bash
. "$(dirname "$0")/../lib.sh"
build heavy; cluster c1 c2 c3 c4 c5
first=$(heap c3)
mock ${CONTROL:+-plain}
await 20 '^[1-9][0-9]* MiB taken' cat mock.log || [ $(metric c3 cairn_offences_total) -gt 0 ] || setup_failed "c3 took no batch: $(tail -3 mock.log)"
for look in 1 2 3 4 5 6; do
	sleep 5; mock_runs; now=$(heap c3)
	alive "${PID[c3]}" && [ $now -gt 0 ] || setup_failed "c3 does not answer: $(tail -3 c3.log)"
	echo "c3: $now MiB of live heap, $(rss c3) MiB resident, $(tail -1 mock.log), $(metric c3 'cairn_offences_total{from="c') offences by controllers"
	[ $((now - first)) -le 512 ] || break
done
[ $((now - first)) -le 128 ] || bug "c3's live heap grew from $first to $now MiB"
