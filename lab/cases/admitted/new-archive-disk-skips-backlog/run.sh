#!/bin/bash
# The volume of a running mirror's archive fails, a link is cut and mended, and an empty volume is mounted in its place. The controllers have every block.
# Right: the archive fetches what it could not write. CONTROL=1: the mirror is stopped before the new volume is mounted, and started after.
PROGRAM=rig
. "$(dirname "$0")/../cluster.sh"
triangle; cluster; rig
mkdir t/volume; must mount -t tmpfs volume t/volume
sed -i '/^#* *data = /d; 1i data = "volume/archive"' t/mirror.toml
mirror; must mirror_fresh; must await 10 says 'port 1 is up' ctl history a 1
must umount -l t/volume; must await 20 grep -q 'takes no more versions' mirror.log
sw pull a 1; must await 10 unusable a 1; must change --rate 5001 --note 'while the disk was away'; sw plug a 1 b 1; must await 20 usable a 1
control && stop mirror
must mount -t tmpfs volume t/volume; mkdir t/volume/archive
if control; then mirror; must mirror_fresh; else must await 20 grep -q 'can be written again' mirror.log; fi
whole() { says 'port 1 is down' ctl history a 1 && says 'while the disk was away' ctl history; }
await 25 whole && right "the archive has the cut and the change"
stop mirror; mirror; must mirror_fresh
await 10 whole && right "the archive has them after a restart"
ctl history a 1; ctl history; curl -s http://127.0.0.1:7480/metrics | grep ^cairn_mirror_missing
bug "the archive never fetches the versions that it could not write, and counts none missing"
