#!/bin/bash
# A Go application that writes steadily is killed, and started again at once. The new process, which alone holds the key, begins 30 puts
# of two services. No controller fails. CONTROL=1 waits a second before each start.
# Each sync is made to take 20 ms, so that a commit takes longer than a start, as it does between real sites.
# Right: in each of 15 rounds all 30 are saved in order, and no write of the dead process applies after the first of them.
. "$(dirname "$0")/../applications.sh"
found
for c in $ALL; do
	strace -f --seccomp-bpf -o /dev/null -e trace=fdatasync -e inject=fdatasync:delay_enter=20000 "$BIN/cairn" controller --config t/$c/cairn.toml > $c.log 2>&1 & PID[$c]=$!
done
well; grant shop anywhere,rate=10000
rows old 1 1 | sed s/^old1/old/ > old.csv; put shop old.csv > put.log || setup_failed put
for round in $(seq 15); do
	"$PROBE" steady & PID[steady]=$!; sleep 0.5; crash steady
	[ -z "$CONTROL" ] || sleep 1
	"$PROBE" after || { result=$?; echo "in round $round"; exit $result; }
done
echo "right: the puts always kept their order"
