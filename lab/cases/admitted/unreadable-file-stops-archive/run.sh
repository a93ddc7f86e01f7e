#!/bin/bash
# A bad sector makes every read of one old log fail with EIO, as does a wrong checksum on ZFS or Btrfs. The controllers still have its blocks.
# CONTROL=1: the file reads as zeros instead. Right: the mirror starts, and fetches that log's versions again.
PROGRAM=rig
. "$(dirname "$0")/../cluster.sh"
command -v strace > /dev/null || unfit "this needs strace"
triangle; cluster; mirror; must mirror_fresh; rig
sw pull a 1; must await 10 unusable a 1; sleep 1
stop mirror; mirror; must mirror_fresh; sleep 2; stop mirror
file=$(ls $PWD/t/archive/*.log | head -1); fault=(-e inject=pread64:error=EIO)
if control; then fault=(); size=$(stat -c %s $file); truncate -s 0 $file; truncate -s $size $file; fi
strace -f -qq -o /dev/null --seccomp-bpf -e signal=none -e trace=pread64 -P $file "${fault[@]}" "$BIN/cairn" mirror --config t/mirror.toml > mirror.log 2>&1 &
whole() { ctl history a 1 > history.log 2>&1 && ! grep -q 'NOT SEARCHED' history.log && grep -q 'port 1 is down' history.log; }
await 20 whole && right "the archive is whole again"
cat history.log; tail -2 mirror.log
bug "one unreadable file keeps the mirror from starting, and is never taken for a gap"
