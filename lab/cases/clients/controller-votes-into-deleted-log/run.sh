#!/bin/bash
# The files in two running controllers' data folders are deleted, as by a clean-up that is aimed at the wrong volume. A little later
# status is read, two other controllers are stopped for maintenance, and an application saves a service. Then all crash.
# Right: within 20 s the two have stopped or are not counted, or else the write is not confirmed, or else it survives on
# any three that return. CONTROL=1 deletes nothing.
. "$(dirname "$0")/../applications.sh"
found; start $ALL; well; grant shop anywhere; sleep 2
[ -n "$CONTROL" ] || rm t/c1/data/* t/c2/data/*
await 20 '[01] more may fail' ctl status && [ -z "$CONTROL" ] && { echo "right: the loss is noticed"; exit 0; }
ctl status | grep 'may fail'
stop c6 c7
rows s 1 1 > one.csv; put shop one.csv || { [ -z "$CONTROL" ] || setup_failed put; echo "right: the write is not confirmed"; exit 0; }
echo "c1's folder: $(ls t/c1/data | xargs)"
crash c1 c2 c3 c4 c5; start c1 c2 c6 c7
await 15 '^shop/s1' ctl service list shop && { echo "right: the confirmed service survives"; exit 0; }
ctl service list shop; grep -h 'must rejoin' c1.log c2.log
echo "WRONG: the write was confirmed with three disks, and none of four controllers that return has it"
exit 1
