#!/bin/bash
# A mirror with no archive has its trust file mounted by itself, as into a container, so that no rename can replace it. A controller is then replaced.
# Right: it goes on answering, and logs that it cannot save the file, as a controller and a mirror with an archive do. CONTROL=1: the file is a plain one.
export CHECKOUT=$(realpath "${2:-$CHECKOUT}"); . "$(dirname "$0")/../../admitted/cluster.sh" || exit 2
triangle; cluster; reader m; cp t/mirror.toml m/
control || must mount --bind m/trust m/trust
"$BIN/cairn" mirror --config m/mirror.toml > mirror.log 2>&1 & mirror_fresh || unfit "no mirror"
newcomers 127.0.0.1 1; must change --remove-controller c7 --add new/n1.pub; must ctl join t/n1 t/plan t/trust; start n1; well; sleep 3
mirror_fresh 10 && right "the mirror answers"
tail -1 mirror.log; bug "a change of controllers ended the mirror"
