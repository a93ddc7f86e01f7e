#!/bin/bash
# needs: cores=6 seconds=90 exclusive
. "$(dirname "$0")/../lib.sh"
build standin
HONEST="c1 c2 c3 c4 c5"
export GOGC=1000 # These two settings only save CPU, so that a few cores carry the lanes at their allowed rate.
[ $(nproc) -gt 4 ] || export GOMAXPROCS=1
cluster $HONEST
# fines: the offences that honest controllers hold against c2. idle: the idle ticks of the cores that the case may use.
fines() { local c n=0; for c in $HONEST; do n=$((n + $(metric $c 'cairn_offences_total{from="c2"}'))); done; echo $n; }
idle() {
	awk '/^Cpus_allowed_list/ { for (i = split($2, r, ","); i; i--) { n = split(r[i], e, "-"); for (c = e[1]; c <= e[n]; c++) mine["cpu" c] } }
		$1 in mine { s += $5 + $6 } END { printf "%.0f\n", s }' /proc/$$/status /proc/stat
}
began=$SECONDS; was_idle=$(idle)
mock -length 140 -for 10m ${CONTROL:+-everyone}
while sleep 5; mock_runs; [ $(fines) = 0 ] && [ $((SECONDS - began)) -lt 80 ]; do :; done
spare=$((($(idle) - was_idle) * 100 / $(getconf CLK_TCK) / (SECONDS - began)))
[ $(fines) = 0 ] || sleep 3
n=$(fines); best=$(awk '{ low = $6 < last ? $6 : last; last = $6; if (low > best) best = low } END { print best + 0 }' mock.log)
echo "after $((SECONDS - began)) s: at best $best batches a second for two seconds, with $spare% of a core idle"; tail -8 mock.log
if [ $n -gt 0 ]; then
	grep -h 'from=c2' c?.log | head -1
	bug "honest controllers hold $n offences against c2, which is honest"
fi
[ $best -gt 0 ] || setup_failed "c2 took no batches"
# Under about 6,700 batches a second nothing is shown, unless it is the controllers that held the rate down and not the machine.
[ -n "$CONTROL" ] || [ $best -ge 7000 ] || [ $spare -ge 100 ] || { echo "these cores are too slow to tell"; exit 3; }
