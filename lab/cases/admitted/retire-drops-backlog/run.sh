#!/bin/bash
# An archive is stopped and moved to another folder. Meanwhile the switches report more than the controllers keep of the newest blocks
# (1 MiB here, in place of 512). As the manual says, the operator runs --retire, and then starts the mirror. CONTROL=1: with no --retire.
# Right: the archive fetches all that it missed.
# With EARLIER naming the programs of 13b75d06, it plays step 8 of the upgrade: the move was long ago, and the old mirror cannot follow.
PROGRAM=rig
. "$(dirname "$0")/../cluster.sh"
PRESENT=$BIN; BIN=${EARLIER:-$BIN}
triangle; found; sed -i 's/^#* *kept_blocks_mib.*//; /^data = /a kept_blocks_mib = 1' t/c?/cairn.toml
start $ALL; well; reader m; mirror m; must mirror_fresh; rig; sleep 2
stop mirror; mv m moved
if [ -n "$EARLIER" ]; then mirror moved; must mirror_fresh; sleep 2; BIN=$PRESENT; stop $ALL; start $ALL; well; fi
sw pull a 1; must await 20 unusable a 1; sw plug a 1 b 1; must await 20 usable a 1
for s in a b c a b c a b c a; do sw flows $s 520 2000; must await 40 settled $s; done; sleep 3
[ -z "$EARLIER" ] || stop mirror
control || "$BIN/cairn" mirror --config moved/mirror.toml --retire
sleep 5; mirror moved; must mirror_fresh

whole() { ctl history a 1 > history.log && ! grep -q 'NOT SEARCHED' history.log && grep -q 'port 1 is down' history.log; }
await 20 whole && right "the archive has the cut, and no gap"
grep -E 'NOT SEARCHED|is down' history.log
bug "the manual's own step had the controllers delete saved reports that the archive lacked"
