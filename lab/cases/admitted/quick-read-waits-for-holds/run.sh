#!/bin/bash
# A program that reads all flows is interrupted five times, as by Ctrl-C or a crash loop. Nothing reads any more. The network has over 64 switches.
# Right: its next read, which needs well under the 5 s for which every version is kept, ends in 30 s. CONTROL=1: it is interrupted four times.
PROGRAM=../admitted/quick-read-waits-for-holds/copier
. "$(dirname "$0")/../cluster.sh"
must "$BIN/cairn-lab" gen small net --switches 70; lab
times=5; control && times=4
for i in $(seq $times); do
	"$W/program" -pause 100ms t/client.toml > copied$i & must await 20 test -s copied$i
	sleep 0.5; kill $!; wait $!
done
began=$SECONDS; "$W/program" t/client.toml > all; code=$? took=$((SECONDS - began))
[ $code = 0 ] || bug "the read took $took s, and exited with $code"
[ $took -lt 30 ] || too_late "the read took $took s"
right "the read took $took s"
