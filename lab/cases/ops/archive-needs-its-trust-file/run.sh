#!/bin/bash
# A mirror with an archive has its trust file mounted by itself, as into a container, and a controller is replaced. Then the archive's copy
# is put back from before that while it runs, and it is restarted.
# Right: the archive goes on, and the mirror starts again. CONTROL=1: the file is a plain one, and nothing is put back.
. "$(dirname "$0")/../../admitted/cluster.sh"
triangle; cluster; reader m; cp t/mirror.toml m/; cp m/trust founding
control || must mount --bind m/trust m/trust
mirror m; mirror_fresh || unfit "no mirror"
newcomers 127.0.0.1 1; must change --remove-controller c7 --add new/n1.pub; must ctl join t/n1 t/plan t/trust; start n1; well 60
must change --rate 4321
await 60 says 'up to 4321 updates' ctl history || { tail -n 1 mirror.log; bug "the archive has stopped"; }
control || { cp founding m/archive/trust; await 60 eval '! cmp -s founding m/archive/trust' || bug "the archive's trust file stays behind its blocks"; }
stop mirror; mirror m
mirror_fresh 60 && await 60 says 'up to 4321 updates' ctl history || { tail -n 1 mirror.log; bug "the mirror does not start again"; }
right "the archive goes on, and opens again"
