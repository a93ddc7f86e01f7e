# Sourced after ovs/lib.sh and ovs/probe.sh. Power cuts of a switch whose database is on an ext4 disk of its own, with default options.
# disk SWITCH: comes before network. The folder SWITCH is then that disk, and the agent's state file is in memory, as under /run.
disk() {
	truncate -s 64M "$1.disk" && mkfs.ext4 -q -b 4096 "$1.disk" && mkdir -p "$1" && mount -o loop "$1.disk" "$1" || { echo "CANNOT JUDGE: no loop device"; exit 3; }
}
# power_cut SWITCH: ends its programs, and keeps just what its disk has been given
power_cut() {
	local p
	for p in agent vswitchd ovsdb; do [ -z "${PID[$p-$1]}" ] || end KILL "$p-$1"; done
	cp --sparse=always "$1.disk" "$1.cut" && umount "$1" && mv "$1.cut" "$1.disk" && mount -o loop "$1.disk" "$1" || broken "the disk of $1 was not kept"
	rm -f "$1"/state* "$1"/*.{sock,mgmt,snoop,ctl}
}
# power_on SWITCH
power_on() { daemon ovsdb "$1" ovsdb-server --remote=punix:db.sock; within 10 test -S "$1/db.sock"; vswitchd "$1"; agent "$1"; }
