#!/bin/bash
# A mirror has the manual's layout: its trust file and its archive are in one folder. That disk stops taking writes, and the operators then change their threshold.
# Right: the mirror goes on answering. CONTROL=1: the disk fills instead.
. "$(dirname "$0")/../cluster.sh"
triangle; cluster
mkdir volume; must mount -t tmpfs -o size=4m volume volume
must ctl keygen reader mirror1 volume/m; must change --add volume/m/mirror1.pub; cp t/trust t/plan volume/m
mirror volume/m; must mirror_fresh; must change --rate 5001; must await 10 says 5001 ctl history
if control; then cat /dev/zero > volume/filler 2> /dev/null; else must umount -l volume; fi
must await 20 grep -q 'takes no more versions' mirror.log; must mirror_fresh
must change --threshold 1; must await 20 grep -q 'entered a new epoch' mirror.log; sleep 2
mirror_fresh 10 && right "the mirror answers"
tail -n 1 mirror.log
bug "the mirror exits, since it cannot write its own trust file"
