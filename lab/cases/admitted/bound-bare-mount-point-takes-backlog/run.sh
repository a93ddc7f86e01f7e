#!/bin/bash
# needs: seconds=110
# A mirror runs in a mount namespace of its own, with the host's folder srv bound to its archive, as "docker run -v" does.
# The machine reboots, and the volume at srv is not mounted. A link is cut and mended. The mirror starts, as its restart policy has it.
# The operator stops it, mounts the volume, which is whole, and starts it again. Right: the archive has the cut.
# CONTROL=1: the mirror does not start until the volume is back. kept_blocks_mib = 1 stands for 512 MiB of blocks, or a quarter of an hour.
PROGRAM=rig
. "$(dirname "$0")/../cluster.sh"
churn() { local s; for s in a b c a b c a b c a; do sw flows $s 520 2000; must await 40 settled $s; done; sleep 3; }
missing() { curl -s http://127.0.0.1:7480/metrics | grep ^cairn_mirror_missing; }
contained() { unshare -m sh -c 'mount --bind srv t/archive && exec "$0" mirror --config t/mirror.toml' "$BIN/cairn" >> mirror.log 2>&1 & PID[mirror]=$!; }
triangle; found; sed -i 's/^#* *kept_blocks_mib.*//; /^data = /a kept_blocks_mib = 1' t/c?/cairn.toml
start $ALL; well; rig
mkdir disk srv t/archive; must mount -t tmpfs volume disk; must mount --bind disk srv
sed -i 's/^archive = false/archive = true/; /^#* *data = /d; 1i data = "archive"' t/mirror.toml
contained; must mirror_fresh; churn; stop mirror; must umount srv
echo "the note: $(xargs < t/trust.volume)"
sw pull a 1; must await 20 unusable a 1; sw plug a 1 b 1; must await 20 usable a 1; churn
: > mirror.log
control || { contained; mirror_fresh 30; }   # It may refuse to start.
sleep 5; churn
control || { missing; grep -v level=INFO mirror.log; stop mirror; }
must mount --bind disk srv; contained; must mirror_fresh 90
await 30 says 'port 1 is down' ctl history a 1 && right "the archive has the cut"
ctl history a 1; missing
bug "a start on a bound bare mount point made the controllers give up the archive's backlog"
