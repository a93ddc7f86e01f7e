#!/bin/bash
# The volume of a running mirror's archive goes away, so that its folder cannot be listed. CONTROL=1: the volume fills instead.
# Right: cairn_mirror_missing_versions counts what cannot be written, or the mirror stops. Either raises an alert.
. "$(dirname "$0")/../cluster.sh"
triangle; cluster
mkdir t/volume; must mount -t tmpfs -o size=4m volume t/volume
sed -i '/^#* *data = /d; 1i data = "volume/archive"' t/mirror.toml
mirror; must mirror_fresh; must change --rate 5001; must await 10 says 5001 ctl history
if control; then cat /dev/zero > t/volume/filler 2> /dev/null; else must umount -l t/volume; fi
must await 20 grep -q 'takes no more versions' mirror.log; must change --rate 5002
missing() { curl -s http://127.0.0.1:7480/metrics | awk '$1 == "cairn_mirror_missing_versions" {print $2}'; }
counted() { [ "$(missing)" != 0 ]; }
await 20 counted && right "it counts $(missing) versions"
tail -n 2 mirror.log; curl -s http://127.0.0.1:7480/readyz
bug "the archive has written nothing for 20 s, and its mirror counts no missing version"
