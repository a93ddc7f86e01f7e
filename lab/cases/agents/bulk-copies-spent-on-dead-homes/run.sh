#!/bin/bash
# needs: seconds=200
# The switch a, 60 ms from the controllers, changes 2,000 flows. While their bulk report is on its way, two of its three homes are
# paused, its carrier among them. It changes 2,000 more, and then its neighbour loses power. Five controllers are well and in reach throughout.
# Right: in each of 20 rounds the link-down is saved within 2 s. CONTROL=1 pauses two controllers that are no homes.
. "$(dirname "$0")/../lib.sh"
toys; far; line a delay=30; on a -v; on b; must settled 40 a; sleep 2
homes=$(grep -o 'sent 1.1 to .' a.log | cut -c13 | awk '!seen[$0]++' | head -3 | xargs); [ ${#homes} = 5 ] || broken "the homes are $homes"
# carrier: waits for a's first bulk report, and prints where it went
carrier() { timeout 10 python3 -c "
import re, time
open('a.in', 'w').write('set 0 2000 $1\n')
while not (m := re.search(r'signed (\S+) of (?:[5-9]|\d\d)\d{3} bytes.*?sent \1 to (\d)', open('a.log').read(), re.S)): time.sleep(0.002)
print(m[2])"; }
worst=0
for round in $(seq 20); do
	[ -n "${PID[b]}" ] || on b; must up a 1 30; must settled 30 a
	: > a.log; first=$(carrier $round) || broken "no bulk was sent"
	others=(${homes/$first/}); pair="$first ${others[round % 2]}"
	[ -z "$CONTROL" ] || pair=$(seq 7 | grep -v "[$homes]" | shuf -n 2 | xargs)
	for c in $pair; do kill -STOP ${PID[c$c]}; done
	tell a set 2000 2000 $round; sleep 0.7; crash b; sever a 1
	must await 30 'saved: port 1 light false' cat a.log
	took=$(awk '/saved: port 1 light false/ {print $8}' a.log); [ $took -le $worst ] || worst=$took
	echo "homes $homes, paused $pair: the link-down took $took ms; $(ctl status | sed -n 1p)"
	[ $took -le 2000 ] || too_late "a link-down took $took ms with five controllers in reach"
	for c in $pair; do kill -CONT ${PID[c$c]}; done; mend a 1; must well; sleep 2
done
right "the slowest took $worst ms"
