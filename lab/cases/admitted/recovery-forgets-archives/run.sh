#!/bin/bash
# Every controller's disk is lost, and the mirror is stopped so that its archive can be given to draft. After the recovery the switches report
# more than the controllers keep of the newest blocks (1 MiB here, in place of 512). Only then does the mirror start again.
# Right: it fetches all that it missed. CONTROL=1: it runs for a moment after the recovery, and is then away just as long.
PROGRAM=rig
. "$(dirname "$0")/../cluster.sh"
keep_few() { sed -i 's/^#* *kept_blocks_mib.*//; /^data = /a kept_blocks_mib = 1' "$@"; }
triangle; found; keep_few t/c?/cairn.toml
start $ALL; well; mirror; must mirror_fresh; rig; sleep 2; must ctl backup t/c1 nightly
crash $ALL; stop mirror; rm -rf t/c?/data
must ctl restore nightly t/c1; start c1; newcomers 127.0.0.1 2 3 4 5 6 7; keep_few t/n?/cairn.toml; must await 20 says STALE ctl link a 1
must ctl recover draft recovery nightly t/archive --accept-loss --remove c2,c3,c4,c5,c6,c7 --add new
sign_order recovery; join_order recovery n2 n3 n4 n5 n6 n7; must ctl recover apply recovery; well
if control; then mirror; must mirror_fresh; sleep 3; stop mirror; fi
sw pull a 1; must await 30 unusable a 1; sw plug a 1 b 1; must await 30 usable a 1
for s in a b c a b c a b c a; do sw flows $s 520 2000; must await 40 settled $s; done; sleep 3
mirror; must mirror_fresh

whole() { ctl history a 1 > history.log && ! grep -q 'NOT SEARCHED' history.log && grep -q 'port 1 is down' history.log; }
await 20 whole && right "the archive has the cut, and no gap"
grep -E 'NOT SEARCHED|is down' history.log
bug "the recovered controllers deleted saved reports that the archive lacked"
