#!/bin/bash
# A mirror's disk runs out of inodes, so its open log can grow, but no file can be made. The operators change their threshold.
# The mirror is stopped, the disk is cleared, and the mirror is started. Right: it starts. CONTROL=1: the disk has room throughout.
. "$(dirname "$0")/../cluster.sh"
triangle; cluster
mkdir m; must mount -t tmpfs -o nr_inodes=40 volume m; reader m
mirror m; must mirror_fresh; must await 10 says admit ctl history
control || touch m/filler{1..40} 2> /dev/null
must change --threshold 1; must await 20 grep -q 'entered a new epoch' mirror.log; sleep 3; must mirror_fresh
stop mirror; rm -f m/filler*; mirror m
mirror_fresh 15 && right "the mirror starts"
tail -n 1 mirror.log
bug "the disk has room again, and the mirror refuses its own archive"
