#!/bin/bash
# A mirror's archive is on the disk of its trust file. Its numbered files are deleted and a new disk is mounted on the folder archive while it runs, and it carries on there.
# Later the machine reboots, and that volume is not mounted. A link is cut and mended. The mirror starts, as its unit would.
# The operator stops it, mounts the volume, which is whole, and starts it again. Right: the archive has the cut.
# CONTROL=1: the mirror is restarted once after the new disk came. kept_blocks_mib = 1 stands for 512 MiB of blocks.
PROGRAM=rig
. "$(dirname "$0")/../cluster.sh"
churn() { local s; for s in a b c a b c a b c a; do sw flows $s 520 2000; must await 40 settled $s; done; sleep 3; }
missing() { curl -s http://127.0.0.1:7480/metrics | grep ^cairn_mirror_missing; }
triangle; found; sed -i 's/^#* *kept_blocks_mib.*//; /^data = /a kept_blocks_mib = 1' t/c?/cairn.toml
start $ALL; well; rig
mkdir disk; must mount -t tmpfs volume disk
sed -i '/^#* *data = /d; 1i data = "archive"' t/mirror.toml
mirror; must mirror_fresh; sleep 3
rm t/archive/0*; must mount --bind disk t/archive; churn; must says '\.view' ls disk; missing
control && { stop mirror; mirror; must mirror_fresh; }
stop mirror; must umount t/archive; ls t/trust*
sw pull a 1; must await 20 unusable a 1; sw plug a 1 b 1; must await 20 usable a 1; churn
: > mirror.log
mirror; mirror_fresh 10   # It may refuse to start.
sleep 5; churn
missing; grep -v level=INFO mirror.log; stop mirror 2> /dev/null
must mount --bind disk t/archive; mirror; must mirror_fresh 90
await 30 says 'port 1 is down' ctl history a 1 && right "the archive has the cut"
ctl history a 1; missing
bug "the mirror started without the volume that it had last written to, and the controllers gave up that one's backlog"
