#!/bin/bash
# The cluster is founded for round trips of 500 ms, and so promises 4 s. The switch a is 500 ms from the controllers, on a line with
# no loss and no limit. It gains 5,000 flows, and then changes 600 a second, an eighth of the promised rate. Nothing fails.
# Right: from 20 s on, the median of five further changes is saved within 4 s. CONTROL=1 makes the round trip 100 ms.
. "$(dirname "$0")/../lib.sh"
toys; far --latency 4s --round-trip 500ms
line a delay=$([ -n "$CONTROL" ] && echo 50 || echo 250); on a; on b; on c; must settled 60 a b c
tell a set 0 5000 1; tell a churn 600 50000; sleep 20
for i in 1 2 3 4 5; do tell a set 6000$i 1 7; sleep 2; cat a.status; done; sleep 3
grep 'saved: set' a.log
timely=$(awk '/saved: set 6000/ && $8 <= 4000' a.log | wc -l)
[ $timely -ge 3 ] && right "$timely of 5 were saved within 4 s"
ctl status | grep 'may fail'
too_late "only $timely of 5 changes were saved within 4 s"
