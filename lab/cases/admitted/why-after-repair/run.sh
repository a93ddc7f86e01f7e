#!/bin/bash
# One byte of an old log rots, and the mirror fetches that log's versions again. CONTROL=1: nothing rots.
# Right: why gives the same answer as before, for a quiet span late in that log.
PROGRAM=rig
. "$(dirname "$0")/../cluster.sh"
triangle; cluster; mirror; must mirror_fresh; rig; sleep 2
file=$(ls t/archive/*.log | tail -1); at=$(($(stat -c %s $file) - 20)); sleep 2
sw pull a 1; must await 10 unusable a 1; sleep 3; since=$(date +%FT%T); sleep 4
why() { ctl why a c $since --for 1s; }
must why; cp step.log before; stop mirror; mirror; must mirror_fresh; sleep 2
control || printf 'XX' | dd of=$file bs=1 seek=$at conv=notrunc status=none
sleep 14; control || await 120 grep -q 'filled a gap' mirror.log || bug "the log is not repaired"
ls -l t/archive; ctl history a 1 | grep -v signed
why > after 2>&1; echo "--- Before:"; cat before; echo "--- After:"; cat after
cmp -s before after && right "why answers as before"
bug "why answers otherwise after the repair"
