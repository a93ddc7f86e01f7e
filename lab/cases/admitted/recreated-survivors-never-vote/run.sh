#!/bin/bash
# The controllers run in containers with no machine-id and a random host name. A power cut destroys dc1 and reboots the other sites, whose
# containers are made anew on the same machines and volumes. The operators follow "Recovering". CONTROL=1: the containers keep their names.
# Right: writes resume.
. "$(dirname "$0")/../cluster.sh"
triangle; found; newcomers 127.0.0.1 1 2 3
boot() { rm -rf memory; mkdir memory; cat /proc/sys/kernel/random/uuid > boot; }
containers() {
	local c name
	for c; do
		control && name=$c || name=$(cut -c 25- /proc/sys/kernel/random/uuid)
		RUNTIME_DIRECTORY=$PWD/memory unshare -m -u sh -ec 'hostname $0; mount --bind boot /proc/sys/kernel/random/boot_id
			[ ! -e /etc/machine-id ] || mount --bind /dev/null /etc/machine-id; exec "$@"' $name "$BIN/cairn" controller --config t/$c/cairn.toml >> $c.log 2>&1 & PID[$c]=$!
	done
}
boot; containers $ALL; well
crash $ALL; boot; containers c4 c5 c6 c7; sleep 3
must ctl recover draft recovery --remove c1,c2,c3 --add new; grep 'is lost' step.log; sign_order recovery; join_order recovery n1 n2 n3
must ctl recover apply recovery
await 25 ctl link a 1 --linearizable && must ctl drain a 2 $ONCALL && right "writes have resumed"
ctl status | cut -c 1-250
bug "a lossless recovery is applied and all seven run, on their own machines and disks, and nothing commits"
