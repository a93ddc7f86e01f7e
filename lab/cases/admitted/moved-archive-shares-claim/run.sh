#!/bin/bash
# An archive is moved with mv to a second mirror's folder, and the first mirror begins a new one in the old place. They share a key, as up to four may.
# The second is then away for longer than the controllers' newest blocks last (1 MiB here, in place of 512).
# Right: it fetches all that it missed, though the first is gone by then. CONTROL=1: the archive is copied and deleted instead.
PROGRAM=rig
. "$(dirname "$0")/../cluster.sh"
second() { "$BIN/cairn" mirror --config m2/mirror.toml >> second.log 2>&1 & PID[second]=$!; must await 30 curl -sf http://127.0.0.1:7481/readyz; }
triangle; found; sed -i 's/^#* *kept_blocks_mib.*//; /^data = /a kept_blocks_mib = 1' t/c?/cairn.toml
start $ALL; well; mirror; must mirror_fresh; rig; stop mirror
mkdir m2; cp -a t/{mirror.toml,key,trust,plan} m2; sed -i s/7480/7481/ m2/mirror.toml
if control; then cp -a t/archive m2; rm -r t/archive; else mv t/archive m2; fi
mirror; must mirror_fresh; second; sleep 3; stop second
sw pull a 1; must await 10 unusable a 1; sw plug a 1 b 1; must await 10 usable a 1
for s in a b c a b c a b c a; do sw flows $s 520 2000; must await 40 settled $s; done; sleep 5
stop mirror; second
whole() { ctl history a 1 --mirror 127.0.0.1:7481 > history.log && ! grep -q 'NOT SEARCHED' history.log && grep -q 'port 1 is down' history.log; }
await 20 whole && right "the second archive has the cut, and no gap"
cat history.log
bug "the controllers took two archives for one, and deleted blocks that the second lacked"
