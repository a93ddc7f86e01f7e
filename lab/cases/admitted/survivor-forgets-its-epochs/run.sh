#!/bin/bash
# needs: cores=2 seconds=80
# The controllers run through many changes of the operators' threshold with no restart. Three are then lost, and the operators follow "Recovering".
# Right: "Writes resume about 3 s later"; the case allows 20. CONTROL=1: the survivors are restarted once before the recovery.
. "$(dirname "$0")/../cluster.sh"
triangle; found --operators ${OPERATORS:-3} --threshold 2; start $ALL; well
for i in $(seq ${EPOCHS:-120}); do must ctl plan draft change$i --threshold $((2 - i % 2)); must commit change$i; done
crash c1 c2 c3; control && { stop c4 c5 c6 c7; start c4 c5 c6 c7; }
newcomers 127.0.0.1 1 2 3; sleep 5
await 30 ctl recover draft recovery --remove c1,c2,c3 --add new || unfit "no draft"
sign_order recovery; join_order recovery n1 n2 n3; sleep 2
ticks() { for c in c4 c5 c6 c7; do cat /proc/${PID[$c]}/stat; done | awk '{n += $14 + $15} END {print n}'; }
began=$SECONDS before=$(ticks)
ctl recover apply recovery --force --timeout 60s; await 20 holds true plan show
took="$((SECONDS - began)) s, and the survivors $((($(ticks) - before) / 100)) s of CPU"
grep -h 'msg=started' c[4-7].log | sed 's/cluster=[^ ]*//'
[ $((SECONDS - began)) -le 20 ] && right "the recovery took $took"
too_late "the recovery of three switches took $took"
