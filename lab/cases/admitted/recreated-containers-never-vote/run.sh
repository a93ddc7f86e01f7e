#!/bin/bash
# dc1's three controllers run in containers that are set up as "In a container" says: a volume, and a folder of the host's memory. Like most
# containers they have no machine-id, and each new one gets a random host name. dc1 reboots, and its containers are made anew on the same volumes.
# Right: all seven run, on their own machines and disks, so writes resume. CONTROL=1: the containers keep their names.
. "$(dirname "$0")/../cluster.sh"
triangle; found; DC1="c1 c2 c3"
boot() { rm -rf memory; mkdir memory; cat /proc/sys/kernel/random/uuid > boot; }
containers() {
	local c name
	for c in $DC1; do
		control && name=$c || name=$(cut -c 25- /proc/sys/kernel/random/uuid)
		RUNTIME_DIRECTORY=$PWD/memory unshare -m -u sh -ec 'hostname $0; mount --bind boot /proc/sys/kernel/random/boot_id
			[ ! -e /etc/machine-id ] || mount --bind /dev/null /etc/machine-id; exec "$@"' $name "$BIN/cairn" controller --config t/$c/cairn.toml >> $c.log 2>&1 & PID[$c]=$!
	done
}
boot; containers; start c4 c5 c6 c7; well
stop c1 c2 c3; containers; well   # New containers alone do no harm.
stop $DC1; boot; containers
await 20 ctl link a 1 --linearizable && must ctl drain a 2 $ONCALL && right "writes have resumed"
for c in $DC1; do ctl vouch t/$c; done
await 10 ctl link a 1 --linearizable && bug "all seven ran, and waited for an operator"
ctl status | cut -c 1-250
bug "all seven run on their own machines and disks, and nothing commits, even after cairnctl vouch"
