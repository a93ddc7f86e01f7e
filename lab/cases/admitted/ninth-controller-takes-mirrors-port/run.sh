#!/bin/bash
# The manual's trial cluster has nine controllers. Its mirror is started with the mirror.toml that init wrote. CONTROL=1: seven controllers.
# Right: the mirror starts, and is fresh.
. "$(dirname "$0")/../cluster.sh"
control || ALL+=" c8 c9"
triangle; found --controllers $(wc -w <<< $ALL); start $ALL; must await 30 ctl link a 1 --linearizable
mirror; await 15 grep -q 'reads are fresh' mirror.log && right "the mirror is fresh"
cat mirror.log; grep -q 'address already in use' mirror.log || unfit "the mirror is not fresh"
ctl plan show | grep :7480
bug "init gave a controller the mirror's port"
