#!/bin/bash
# needs: seconds=90
# An archive's disk is full while a link is cut and mended. It is given some room, leaps, and is full again before it has filled that gap.
# Its volume, which is mounted on the archive's folder, is detached for a time and comes back whole and larger. The mirror runs throughout.
# Right: the archive fetches the rest of its gap. NEW=1: an empty volume comes back. CONTROL=1: the volume grows in place.
# kept_blocks_mib = 1 stands for a gap that is older than the 512 MiB which controllers keep anyway.
PROGRAM=rig
. "$(dirname "$0")/../cluster.sh"
churn() { local s; for s in a b c a b c a b c a; do sw flows $s 520 2000; must await 40 settled $s; done; sleep 3; }
missing() { curl -s http://127.0.0.1:7480/metrics | grep ^cairn_mirror_missing; }
size() { must mount -o remount,size=$1 disk; }
triangle; found; sed -i 's/^#* *kept_blocks_mib.*//; /^data = /a kept_blocks_mib = 1' t/c?/cairn.toml
start $ALL; well; rig
mkdir disk t/archive; must mount -t tmpfs volume disk; must mount --bind disk t/archive
sed -i '/^#* *data = /d; 1i data = "archive"' t/mirror.toml
size 2m; mirror; must mirror_fresh; sleep 3
churn; sw pull a 1; must await 20 unusable a 1; sw plug a 1 b 1; must await 20 usable a 1; churn
must grep -q 'takes no more versions' mirror.log
size 28m   # That is room for the newest view, and for a part of the gap before it.
must await 60 grep -q 'cannot fill a gap.*no space' mirror.log
sleep 3; missing; says 'port 1 is down' ctl history a 1 && unfit "the disk had room for the cut"
control || must umount -l t/archive
sleep 3; missing; churn; size 200m
if control; then :; elif [ -n "$NEW" ]; then must mount -t tmpfs new t/archive; else must mount --bind disk t/archive; fi
await 40 says 'port 1 is down' ctl history a 1 && right "the archive has the cut"
ctl history a 1; missing; ls t/archive
bug "the controllers gave up a gap that the archive had never written"
