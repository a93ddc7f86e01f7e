#!/bin/bash
# A running archive has four older logs, and the third holds a drain. The first is damaged, and is mended from the controllers. Later the third is
# damaged. The controllers have every block throughout. CONTROL=1: the first is not damaged.
# Right: history lists the drain again, and has no gap.
. "$(dirname "$0")/../cluster.sh"
triangle; cluster
for i in 1 2 3 4; do
	mirror; must mirror_fresh; [ $i != 3 ] || must ctl drain a 1 --reason splicing $ONCALL
	sleep 1.5; stop mirror
done
logs=($(ls t/archive/*.log | grep -E '/[0-9]+-[0-9]+\.log$')); [ ${#logs[@]} = 4 ] || unfit "the logs are ${logs[*]}"
whole() { ctl history --mirror 127.0.0.1:7480 > history.log 2>&1 && grep -q splicing history.log && ! grep -q 'NOT SEARCHED' history.log; }
damage() { truncate -s 100 $1; }

mirror; must await 30 whole
control || { damage ${logs[0]}; must await 30 grep -q 'filled a gap' mirror.log; must await 30 whole; }
damage ${logs[2]}; await 20 whole; mended=$?
cat history.log; curl -s http://127.0.0.1:7480/metrics | grep '^cairn_mirror_missing_versions'; ls t/archive | grep log$
[ $mended = 0 ] && right "the second damage is mended too"
bug "history lacks a saved drain for good, though the controllers have its block and the mirror counts nothing as missing"
