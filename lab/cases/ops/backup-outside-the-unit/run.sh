#!/bin/bash
# A controller keeps its data in a folder of a volume, and runs as its unit has it: ReadWritePaths= binds that folder onto itself,
# in a mount namespace of the controller's own. The nightly backup runs outside that. CONTROL=1: there is no such namespace.
# Right: the backup succeeds, and is refused once the volume has gone and left an old copy.
. "$(dirname "$0")/../../admitted/cluster.sh"
triangle; cluster; stop c1
mkdir srv; must cp -a t/c1/data srv; must mount -t tmpfs volume srv; must mv t/c1/data srv; ln -s "$PWD/srv/data" t/c1/data
control && bind=: || bind="mount --bind srv/data srv/data"
unshare --mount sh -c "$bind && exec $BIN/cairn controller --config t/c1/cairn.toml" >> c1.log 2>&1 & PID[c1]=$!
await 60 says '^c1 .*(voting|rejoining)' ctl status && await 60 says '2 more may fail' ctl status || unfit "c1 does not vote"
ctl backup t/c1 nightly > backup.log 2>&1 || bug "$(cat backup.log)"
stop c1; must umount srv
says 'mount the volume' ctl inspect t/c1 || bug "the bare mount point passes for the folder"
right "the folder is told from its bare mount point, also from outside the unit"
