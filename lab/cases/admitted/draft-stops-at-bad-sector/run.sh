#!/bin/bash
# A bad sector makes every read of one old log fail with EIO. The mirror takes that for a gap, and fetches its versions again. Every controller's
# disk is then lost, and the operators give the archive to draft, as "When every disk is gone" says. CONTROL=1: the file reads as zeros instead.
# Right: the draft keeps the archive's newest version.
. "$(dirname "$0")/../cluster.sh"
command -v strace > /dev/null || unfit "this needs strace"
triangle; cluster; mirror; must mirror_fresh; must ctl backup t/c1 nightly; must ctl drain a 1 --reason splicing $ONCALL; sleep 1
stop mirror; mirror; must mirror_fresh; sleep 2; stop mirror
file=$(ls $PWD/t/archive/*.log | head -1); fault=(-e inject=pread64:error=EIO)
if control; then fault=(); size=$(stat -c %s $file); truncate -s 0 $file; truncate -s $size $file; fi
on_bad_disk() { strace -f -qq -o /dev/null --seccomp-bpf -e signal=none -e trace=pread64 -P $file "${fault[@]}" "$@"; }
on_bad_disk "$BIN/cairn" mirror --config t/mirror.toml > mirror.log 2>&1 &
whole() { ctl history > history.log 2>&1 && ! grep -q 'NOT SEARCHED' history.log && grep -q splicing history.log; }
must await 20 whole
crash $ALL; rm -rf t/c?/data runtime/*
must ctl restore nightly t/c1; start c1; sleep 3; newcomers 127.0.0.1 2 3 4 5 6 7
on_bad_disk "$BIN/cairnctl" --config t/client.toml recover draft recovery nightly t/archive --remove c2,c3,c4,c5,c6,c7 --add new --accept-loss && right "the draft reads the archive"
bug "the mirror has mended its archive, and draft cannot read it"
