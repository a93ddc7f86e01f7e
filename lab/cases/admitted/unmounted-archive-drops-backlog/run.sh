#!/bin/bash
# A volume is mounted on a mirror's folder archive. It goes away for a time, in which a link is cut and mended, and the switches report more than
# the controllers keep of the newest blocks (1 MiB here, in place of 512). The same volume then comes back, whole.
# Right: the archive has the cut. CONTROL=1: the volume is mounted one folder up.
PROGRAM=rig
. "$(dirname "$0")/../cluster.sh"
triangle; found; sed -i 's/^#* *kept_blocks_mib.*//; /^data = /a kept_blocks_mib = 1' t/c?/cairn.toml
start $ALL; well; rig
at=t/volume/archive; control && at=t/volume
mkdir -p device $at; must mount -t tmpfs volume device; must mount --bind device $at
sed -i '/^#* *data = /d; 1i data = "volume/archive"' t/mirror.toml
mirror; must mirror_fresh; sleep 2
must umount -l $at; sleep 3
sw pull a 1; must await 20 unusable a 1; sw plug a 1 b 1; must await 20 usable a 1
for s in a b c a b c a b c a; do sw flows $s 520 2000; must await 40 settled $s; done; sleep 5
curl -s http://127.0.0.1:7480/metrics | grep ^cairn_mirror_missing; grep -E 'WARN|ERROR' mirror.log | head -n 2
must mount --bind device $at; sleep 2
await 25 says 'port 1 is down' ctl history a 1 && right "the archive has the cut"
ctl history a 1 | grep 'NOT SEARCHED'; curl -s http://127.0.0.1:7480/metrics | grep ^cairn_mirror_missing
bug "the mirror took the bare mount point for its archive, and let the controllers delete what the volume lacks"
