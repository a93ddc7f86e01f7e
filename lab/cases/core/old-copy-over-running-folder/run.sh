#!/bin/bash
# An earlier copy of the data folder is put over two running controllers' with cp -a, as in clients/controller-votes-into-emptied-log. Here the copy
# is two checkpoints old, as any is after a few minutes of load. Two other controllers are then stopped, an application saves a service, and all crash.
# CONTROL=1 puts no copy back. Right: within 20 s the two have stopped, or else the write is not confirmed, or else it survives on any three that return.
. "$(dirname "$0")/../../clients/applications.sh"
found; for c in $ALL; do sed -i '/kept_blocks_mib/d; 1i kept_blocks_mib = 8' t/$c/cairn.toml; done
start $ALL; well; grant shop anywhere,rate=100000
# checkpoints N: removes absent services until c1 and c2 have each logged that many
checkpoints() {
	until [ "$(grep -c checkpoint c1.log)" -ge $1 ] && [ "$(grep -c checkpoint c2.log)" -ge $1 ]; do
		[ $SECONDS -lt 240 ] && as shop service remove $(seq -f 'a%063g' 15000) --key shop/application.key > load.log 2>&1 || setup_failed "no checkpoint: $(cat load.log)"
	done; sleep 1
}
checkpoints 1; for c in c1 c2; do kill -STOP ${PID[$c]}; cp -a t/$c/data $c.copy; kill -CONT ${PID[$c]}; done
checkpoints 3; well
[ "$CONTROL" = 1 ] || for c in c1 c2; do cp -a $c.copy/. t/$c/data; done
await 20 '[01] more may fail' ctl status && [ "$CONTROL" != 1 ] && { echo "right: the loss is noticed"; exit 0; }
ctl status | grep 'may fail'; stop c6 c7
rows s 1 1 > one.csv; put shop one.csv || { [ "$CONTROL" != 1 ] || setup_failed put; echo "right: the write is not confirmed"; exit 0; }
crash c1 c2 c3 c4 c5; start c1 c2 c6 c7
await 15 '^shop/s1' ctl service list shop && { echo "right: the confirmed service survives"; exit 0; }
ctl service list shop; grep -h 'must rejoin' c1.log c2.log
echo "WRONG: the write was confirmed with three sound disks, and none of four controllers that return has it"
exit 1
