#!/bin/bash
# The controllers keep `data` on volumes of their own. A site of three reboots, and its volumes are mounted 5 s after the controllers start. A supervisor restarts any that exits.
# Right: all seven vote again by themselves, since no disk was lost. A mirror waits for its volume. CONTROL=1: the volumes are mounted first.
# It happens twice. The second time, the controllers have no note of their volumes, as at the first start of this release.
. "$(dirname "$0")/../../admitted/cluster.sh"
triangle; found; SITE="c1 c2 c3"
attach() { for c in $SITE; do must mount --bind volume-$c t/$c/data; done; }
for c in $SITE; do mv t/$c/data volume-$c; mkdir -m 700 t/$c/data; done; attach
start $ALL; well; must change --wire a,2,c,2,60
stop $SITE
# reboot: the volumes go, the controllers start, and the volumes come
reboot() {
	local supervisors=()
	for c in $SITE; do must umount t/$c/data; done
	control && attach
	for c in $SITE; do
		( until "$BIN/cairn" controller --config t/$c/cairn.toml & echo $! > $c.pid; wait $!; do sleep 2; done ) >> $c.log 2>&1 & supervisors+=($!)
	done
	sleep 5; ctl status > status.log 2>&1; control || attach
	await 45 says '2 more may fail' ctl status || { ctl status; bug "45 s after the volumes were mounted, the cluster takes no writes"; }
	for c in $SITE; do kill $(cat $c.pid); done; wait "${supervisors[@]}"
}
reboot; grep RECOVERY status.log && bug "status advises a recovery, though no disk is lost"
must rm t/c[123]/trust.volume; reboot
right "all vote again"
