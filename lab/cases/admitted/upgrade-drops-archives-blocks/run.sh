#!/bin/bash
# A cluster with an archive is upgraded from 4f6cd8d in the manual's order: controllers, then agents, then the mirror.
# Between the last two steps the switches report more than the controllers keep of the newest blocks (1 MiB here, in place of 512).
# Right: the archive has no gap. CONTROL=1: the new mirror runs for a moment before the agents' step, and is then away just as long.
# EARLIER may name a folder with the programs of 4f6cd8d. Otherwise they are built from CHECKOUT's history.
PROGRAM=rig
if [ -z "$EARLIER" ]; then
	old=$(mktemp -d) || exit 2
	git -C "$2" archive 4f6cd8d | tar x -C "$old" && go build -C "$old" -buildvcs=false -o "$old/bin/" ./cmd/cairn ./cmd/cairnctl || { rm -rf "$old"; exit 2; }
	EARLIER=$old/bin bash "$0" "$@"; status=$?; rm -rf "$old"; exit $status
fi
. "$(dirname "$0")/../cluster.sh"
PRESENT=$BIN; BIN=$EARLIER
triangle; found; sed -i 's/^#* *kept_blocks_mib.*//; /^data = /a kept_blocks_mib = 1' t/c?/cairn.toml
start $ALL; well; mirror; must mirror_fresh; must change --rate 5001; sleep 2

BIN=$PRESENT
stop $ALL; start $ALL; well
if control; then stop mirror; mirror; must mirror_fresh; sleep 3; stop mirror; fi
rig
sw pull a 1; must await 10 unusable a 1; sw plug a 1 b 1; must await 10 usable a 1
for s in a b c a b c a b c a; do sw flows $s 520 2000; must await 40 settled $s; done; sleep 3
control || stop mirror
mirror; must mirror_fresh

whole() { ctl history a 1 > history.log && ! grep -q 'NOT SEARCHED' history.log && grep -q 'port 1 is down' history.log; }
await 20 whole && right "the archive has the cut, and no gap"
cat history.log
bug "the upgrade lost saved reports from the archive for good, though no disk was short of room"
