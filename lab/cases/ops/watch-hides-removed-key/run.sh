#!/bin/bash
# A reader's key is rotated, and its `cairnctl watch` is still running with the old one. A removed key can never be listed again.
# Right: the watch ends with an error, or says that its key is refused. CONTROL=1: another key is removed, and the watch must show the next change.
export CHECKOUT=$(realpath "${2:-$CHECKOUT}"); . "$(dirname "$0")/../../admitted/cluster.sh" || exit 2
triangle; cluster; reader old; reader other; mirror; mirror_fresh || unfit "no mirror"
"$BIN/cairnctl" --config old/client.toml watch > watch.log 2>&1 & watcher=$!
await 20 grep -q fresh watch.log || unfit "the watch does not begin"
control && gone=other || gone=old
must change --remove-key "$(grep -oE 'reader:[A-Za-z0-9_-]+' $gone/$gone.pub)"; must change --wire a,2,c,2,60
if control; then await 20 grep -q 'link a port 2' watch.log && right "the watch goes on"; unfit "the watch has stopped"; fi
told() { ! kill -0 $watcher || grep -qiE 'key|unauthenticated|denied' watch.log; }
await 30 told; was=$?; cat watch.log
[ $was = 0 ] && right "the watcher is told"
bug "30 s after its key was removed, the watch runs on and has not said why it is stale"
