#!/bin/bash
# An archive's disk is full while a link is cut. Three controllers then stop, and the operator frees the disk. Four controllers still have the blocks.
# CONTROL=1: only two stop.
# Right: the archive fetches what it could not write, or at least goes on counting that as missing.
PROGRAM=rig
. "$(dirname "$0")/../cluster.sh"
missing() { curl -s 127.0.0.1:7480/metrics | sed -n 's/^cairn_mirror_missing_versions //p'; }
whole() { local text; text=$(ctl history a 1) && [[ $text != *'NOT SEARCHED'* ]]; }
triangle; cluster; rig
mkdir -p t/archive; must mount -t tmpfs -o size=16m archive t/archive
mirror; must mirror_fresh; must await 10 whole
cat /dev/zero > t/archive/ballast 2> /dev/null; must await 10 grep -q 'takes no more versions' mirror.log
sw pull a 1; must await 10 unusable a 1; sleep 2
crash c6 c7; control || crash c5; sleep 2
echo "missing while the disk is full: $(missing)"
rm t/archive/ballast; must await 10 grep -q 'can be written again' mirror.log
await 20 whole && right "the archive has every version"
ctl history a 1 | grep 'NOT SEARCHED'; echo "missing now: $(missing)"
[ "$(missing)" = 0 ] || right "the versions are still counted as missing"
bug "the archive has room, fetches nothing, and says that nothing is missing"
