#!/bin/bash
# The controllers' half of full-disk-stops-archive. c1 has the default settings and 100 MiB of disk, of which its view and its log need 71.
# Eight switches rewrite their tables 50 times, so the view does not grow. No mirror exists. CONTROL=1: c1 has kept_blocks_mib = 0.
# Right: c1 goes on. It gives up its copies of blocks, which it "never needs", before it stops for want of room.
. "$(dirname "$0")/../../core/lib.sh"
export RUNTIME_DIRECTORY=$W/run; mkdir run
[ -n "$CHECKOUT" ] && go build -C "$CHECKOUT" -o "$W/switches" "$HERE/../../core/switches/main.go" || setup_failed "this case needs CHECKOUT"
found 8
mv t/c1/data first; mkdir t/c1/data; mount -t tmpfs -o size=100m,mode=700 small t/c1/data && cp -a first/. t/c1/data || setup_failed "no small disk"
for c in $ALL; do [ $c = c1 ] && [ -z "$CONTROL" ] || sed -i 's/^#* *kept_blocks_mib.*//; /^data = /a kept_blocks_mib = 0' t/$c/cairn.toml; done
start $ALL; well
./switches -flows 60 -texts 12 -every 100ms t > switches.log 2>&1 & PID[switches]=$!
await 140 '^round 50 |no space left' cat switches.log c1.log || setup_failed "the switches are too slow: $(tail -n 1 switches.log)"
stop switches; sleep 2; tail -qn 1 switches.log c1.log
echo "Kept blocks: $(cat t/c1/data/*.blocks 2> /dev/null | wc -c) bytes"
await 15 '2 more may fail' ctl status && { echo "right: c1 goes on"; exit 0; }
start c1; sleep 5; echo "Started again: $(tail -n 1 c1.log)"
echo "BUG: c1 stopped on a full disk, a third of which holds copies that no mirror wants"; exit 1
