#!/bin/bash
# The files in two running controllers' data folders are changed in place, so they keep their names. HOW=empty (the default) cuts the
# large ones to nothing, as "truncate -s 0" does to free a disk. HOW=copy puts an earlier copy of the folder over it, with cp. A little later
# status is read, two other controllers are stopped for maintenance, and an application saves a service. Then all crash.
# Right: within 20 s the two have stopped or are not counted, or else the write is not confirmed, or else it survives on
# any three that return. CONTROL=1 changes no file.
. "$(dirname "$0")/../applications.sh"
found; start $ALL; well; sleep 2
for c in c1 c2; do cp -a t/$c/data $c.copy; done
grant shop anywhere; sleep 2
[ -n "$CONTROL" ] || for c in c1 c2; do
	if [ "$HOW" = copy ]; then cp -a $c.copy/. t/$c/data; else find t/$c/data -type f -size +1M -print -exec truncate -s 0 {} +; fi
done
await 20 '[01] more may fail' ctl status && [ -z "$CONTROL" ] && { echo "right: the loss is noticed"; exit 0; }
ctl status | grep 'may fail'
stop c6 c7
rows s 1 1 > one.csv; put shop one.csv || { [ -z "$CONTROL" ] || setup_failed put; echo "right: the write is not confirmed"; exit 0; }
ls -ls t/c1/data
crash c1 c2 c3 c4 c5; start c1 c2 c6 c7
await 15 '^shop/s1' ctl service list shop && { echo "right: the confirmed service survives"; exit 0; }
ctl service list shop; grep -h 'must rejoin' c1.log c2.log
echo "WRONG: the write was confirmed with three sound disks, and none of four controllers that return has it"
exit 1
