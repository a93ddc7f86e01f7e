#!/bin/bash
# `service watch` runs through a mirror, whose own key is then removed. Right: it ends with the cause. CONTROL=1: another key is removed, and it goes on.
. "$(dirname "$0")/../../admitted/cluster.sh"
triangle; cluster; reader m; reader other; cp t/mirror.toml m/
must ctl keygen application shop shop; must change --add shop/shop.pub --grant shop,anywhere
mirror m; must await 60 ctl service list shop --mirror 127.0.0.1:7480; mirror_fresh 60 || unfit "no mirror"
"$BIN/cairnctl" --config t/client.toml service watch shop --mirror 127.0.0.1:7480 > watch.log 2>&1 & WATCH=$!
await 60 grep -q ^version watch.log || unfit "no watch: $(cat watch.log)"
if control; then
	must change --remove-key other; sleep 3
	kill -0 $WATCH && right "it goes on"; bug "it ends for nothing: $(cat watch.log)"
fi
must change --remove-key m
await 60 grep -q 'access is denied' watch.log || { cat watch.log; bug "it says stale for ever"; }
wait $WATCH && bug "it ends with status 0"
right "it ends with the cause"
