#!/bin/bash
# The volume of a running mirror's archive goes away, and the operators then change their threshold. CONTROL=1: the volume fills instead.
# Right: the mirror goes on answering.
. "$(dirname "$0")/../cluster.sh"
triangle; cluster
mkdir t/volume; must mount -t tmpfs -o size=4m volume t/volume
sed -i '/^#* *data = /d; 1i data = "volume/archive"' t/mirror.toml
mirror; must mirror_fresh; must change --rate 5001; must await 10 says 5001 ctl history
if control; then cat /dev/zero > t/volume/filler 2> /dev/null; else must umount -l t/volume; fi
must await 20 grep -q 'takes no more versions' mirror.log; must mirror_fresh
must change --threshold 1; must await 20 grep -q 'entered a new epoch' mirror.log; sleep 2
mirror_fresh 10 && right "the mirror answers"
tail -n 1 mirror.log
bug "the mirror exits, since it cannot write the archive's copy of the trust file"
