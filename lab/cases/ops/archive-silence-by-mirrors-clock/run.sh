#!/bin/bash
# A healthy archive runs on a machine whose clock is 20 minutes slow.
# Right: cairn_archive_silent_seconds is a few seconds. CONTROL=1: the clock is right.
# It was once 1,201, since the controller held its own clock against the date in the archive's claim.
. "$(dirname "$0")/../../admitted/cluster.sh"
triangle; found; sed -i 's/^# metrics = .*/metrics = "127.0.0.1:9001"/' t/c1/cairn.toml; start $ALL; well
mkdir slow; control && off=0 || off=-1200; clock "$BIN/cairn" $off slow/cairn
BIN=$PWD/slow mirror; mirror_fresh || unfit "no mirror"
silence() { curl -s 127.0.0.1:9001/metrics | awk '/^cairn_archive_silent_seconds/ { printf "%d", $2; seen = 1 } END { exit !seen }'; }
await 30 silence || unfit "the controller does not know the archive"
sleep 5; mirror_fresh 5 || unfit "the mirror has stopped"; seconds=$(silence)
[ $seconds -ge 0 ] && [ $seconds -lt 60 ] && right "silent for $seconds s"
bug "an archive that calls every second is said to be silent for $seconds s"
