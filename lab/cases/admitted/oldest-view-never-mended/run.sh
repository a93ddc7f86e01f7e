#!/bin/bash
# A second archive is added to a cluster that is older than its kept blocks (4 MiB here, in place of 512),
# so its first view is not the founding one. One byte of that file is then damaged, and its parity lost.
# The first archive has every version, and the controllers still have all the blocks since. CONTROL=1: the byte is in the log after that view.
# Right: the second archive is repaired, and gives a version from after its start.
PROGRAM=rig
. "$(dirname "$0")/../cluster.sh"
second() { "$BIN/cairn" mirror --config m2/mirror.toml >> second.log 2>&1 & PID[second]=$!; must await 30 curl -sf http://127.0.0.1:7481/readyz; }
past() { ctl link a 1 --mirror 127.0.0.1:$1 --version $cut; }
triangle; found; sed -i 's/^#* *kept_blocks_mib.*//; /^data = /a kept_blocks_mib = 4' t/c?/cairn.toml
start $ALL; well; mirror; must mirror_fresh; rig
for s in a b c a b c a b c; do sw flows $s 520 2000; must await 40 settled $s; done; sleep 3
reader m2; sed -i 's/^archive = false/archive = true/; s/7480/7481/' m2/mirror.toml; second; sleep 1
sw pull a 1; must await 10 unusable a 1; cut=$(ctl link a 1 --json | jq .version); sw plug a 1 b 1; must await 10 usable a 1; sleep 2
stop second; second; must past 7481; stop second

file=$(ls m2/archive/*.$(control && echo log || echo view) | head -1); at=$(($(stat -c %s $file) / 4))
printf "\\$(printf %o $(($(od -An -tu1 -j$at -N1 $file) ^ 1)))" | dd of=$file bs=1 seek=$at conv=notrunc status=none; rm -f $file.parity
second; must past 7480
await 30 past 7481 && right "the second archive gives version $cut again"
past 7481; ctl why a c $(date +%H:%M) --mirror 127.0.0.1:7481; grep WARN second.log | tail -1
curl -s 127.0.0.1:7481/metrics | grep '^cairn.*missing'
bug "one damaged byte cost the archive all the versions of a stretch for good, beside an archive that has them"
