#!/bin/bash
# An archiving mirror runs in a container with a random host name, always on the same volume. As many entry points do, it runs chown -R on that
# before each start. The container is made anew four times. CONTROL=1: no chown.
# Right: it is one archive, and the controllers keep blocks for it.
. "$(dirname "$0")/../cluster.sh"
container() {
	control || chown -R $UID t/archive
	unshare -u sh -ec 'hostname $0; exec "$@"' $(cut -c 25- /proc/sys/kernel/random/uuid) "$BIN/cairn" mirror --config t/mirror.toml >> mirror.log 2>&1 & PID[mirror]=$!
	must mirror_fresh; sleep 2
}
triangle; found
sed -i 's/^archive = false/archive = true/' t/mirror.toml; mkdir t/archive
start $ALL; well; container
for _ in 1 2 3 4; do stop mirror; container; done
grep -m 1 'keeps no blocks' mirror.log
grep -q 'keeps no blocks' mirror.log && bug "one archive has used up its key's four claims, and the controllers refuse it"
right "the archive keeps its claim"
