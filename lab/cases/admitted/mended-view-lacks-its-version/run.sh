#!/bin/bash
# A new archive begins with a view, while another archive is stopped, and so later fetches that version in a long run of blocks.
# The view is damaged, and mended from the other archive. Right: its version can be read again. CONTROL=1: the view is not damaged.
# STEADY=1: the other archive never stops, so that it most likely has a certificate of that very version.
PROGRAM=rig
. "$(dirname "$0")/../cluster.sh"
churn() { local s; for s in a b c a b c a b c a; do sw flows $s 520 2000; must await 40 settled $s; done; sleep 3; }
other() { "$BIN/cairn" mirror --config m2/mirror.toml >> other.log 2>&1 & PID[other]=$!; must await 30 curl -sf http://127.0.0.1:7481/readyz; }
at() { ctl link a 1 --mirror 127.0.0.1:$1 --version $2; }
triangle; found; sed -i 's/^#* *kept_blocks_mib.*//; /^data = /a kept_blocks_mib = 1' t/c?/cairn.toml
start $ALL; well; rig
reader m2; sed 's/7480/7481/; s/^archive = false/archive = true/' t/mirror.toml > m2/mirror.toml
other; churn; [ -n "$STEADY" ] || stop other; sleep 2
mirror; must mirror_fresh; sleep 3; [ -n "$STEADY" ] || other
view=$(ls t/archive/*.view | head -n 1); version=$((10#$(basename $view .view | cut -d- -f2)))
[ $version -gt 0 ] || unfit "the new archive began at the founding"
must await 20 at 7481 $version; stop mirror; mirror; must mirror_fresh; must at 7480 $version; stop mirror
control || { truncate -s 100 $view; rm -f $view.parity; }
mirror; must mirror_fresh
must await 40 at 7480 $((version + 1))   # That needs the view, so it is mended.
await 20 at 7480 $version && right "the oldest version can be read"
at 7480 $version; curl -s http://127.0.0.1:7480/metrics | grep ^cairn_mirror_missing
bug "the archive has mended its view, counts nothing missing, and cannot give that version"
