#!/bin/bash
# The cluster is older than the newest blocks that controllers keep (1 MiB here, in place of 512). An archive's volume fails, and a link is cut and mended.
# The controllers keep those blocks for it. The mirror is stopped, an empty volume is mounted in the same place, and the mirror is started.
# Right: the archive fetches what it could not write. CONTROL=1: the volume is replaced while the mirror runs.
PROGRAM=rig
. "$(dirname "$0")/../cluster.sh"
churn() { local s; for s in a b c a b c a b c a; do sw flows $s 520 2000; must await 40 settled $s; done; sleep 3; }
triangle; found; sed -i 's/^#* *kept_blocks_mib.*//; /^data = /a kept_blocks_mib = 1' t/c?/cairn.toml
start $ALL; well; rig
mkdir t/volume; must mount -t tmpfs volume t/volume
sed -i '/^#* *data = /d; 1i data = "volume/archive"' t/mirror.toml
mirror; must mirror_fresh; churn
must umount -l t/volume; must await 20 grep -q 'takes no more versions' mirror.log; sleep 2
sw pull a 1; must await 20 unusable a 1; sw plug a 1 b 1; must await 20 usable a 1; churn
missing() { curl -s http://127.0.0.1:7480/metrics | grep ^cairn_mirror_missing; }
missing
control || stop mirror
must mount -t tmpfs volume t/volume; mkdir t/volume/archive
if control; then must await 20 grep -q 'can be written again' mirror.log; else mirror; must mirror_fresh 90; fi
await 30 says 'port 1 is down' ctl history a 1 && right "the archive has the cut"
ctl history a 1; missing; ls t/volume/archive; tail -n 4 mirror.log
bug "the archive never fetches the versions that it could not write, and counts none missing"
