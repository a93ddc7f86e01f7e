#!/bin/bash
# After the nightly backup the desk gets a new key, and its old one is removed. Every disk is then lost. The operators follow "When every disk is gone", with
# the backup and the archive, so the order keeps the new key. Right: `recover apply` on that desk brings the cluster back. CONTROL=1: the backup has the new key.
. "$(dirname "$0")/../cluster.sh"
triangle; cluster; reader m; cp t/mirror.toml m/; mirror m; mirror_fresh || unfit "no mirror"
control || must ctl backup t/c1 nightly
old=$(ctl plan show | grep -v "$(grep -oE 'reader:[A-Za-z0-9_-]+' m/m.pub)" | grep -oE 'reader:[A-Za-z0-9_-]+')
reader desk; must change_by as desk -- --remove-key $old; sleep 3; stop mirror
control && must ctl backup t/c1 nightly

crash $ALL; rm -rf t/c?/data runtime/*
must ctl restore nightly t/c1; start c1; sleep 3; newcomers 127.0.0.1 2 3 4 5 6 7
must as desk recover draft recovery nightly m/archive --remove c2,c3,c4,c5,c6,c7 --add new --accept-loss
sign_order recovery; join_order recovery n2 n3 n4 n5 n6 n7
for try in 1 2 3; do as desk recover apply recovery && break; sleep 1; done
await 20 says '2 more may fail' as desk status && right "the cluster is back"
bug "the only desk cannot apply a signed order whose view lists its key"
