#!/bin/bash
. "$(dirname "$0")/../lib.sh"
toys
must go build -C "$HERE" -o "$W/replayer"
cluster; sever a 1; on a b; booted a b
must ctl backup t/c1 nightly.bak
[ -n "$CONTROL" ] || { stop a b; on a b; for s in a b; do must await 15 'of boot 2' cat $s.log; done; }
for i in 1 2 3 4 5 6; do must flow a 10; must flow b 10; done
mend a 1; must up a 1
cut -d' ' -f3 a.reports b.reports > seen   # Every controller has seen these in the log.
sever a 1; must down a 1                   # The link stays cut from here on.
disaster
must ctl restore nightly.bak t/c1; newcomers; must order nightly.bak
start $NEW; ./replayer t/c1/cairn.toml replay >> c1.log 2>&1 & PID[c1]=$!
must well
for s in a b; do must await 60 'receipt.*epoch 2' cat $s.log; done; sleep 2
must down a 1 1
echo "--- a and b have booted in the new epoch. One controller, c1, now sends their old reports again."
mv seen replay; must await 15 "all are replayed" cat c1.log
up a 1 5 || right "the link stays down"
since=$SECONDS; ctl link a 1; ctl route a b; ctl accusations | sed -n 2p
[ -z "$WAIT" ] || { down a 1 $WAIT; echo "--- The link was up for $((SECONDS - since)) s."; await 5 problem grep holder a.log b.log; grep holder a.log b.log; }
bug "a replayed report has brought up a link that is cut"
