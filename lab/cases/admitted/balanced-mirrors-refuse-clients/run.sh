#!/bin/bash
# Two mirrors stand behind one proxy, which sends each request to the next, as a load balancer does by default. CONTROL=1: it sends all to one.
# Right: cairnctl reads through the proxy.
. "$(dirname "$0")/../cluster.sh"
triangle; cluster; reader m2; sed -i 's/7480/7481/' m2/mirror.toml
mirror; "$BIN/cairn" mirror --config m2/mirror.toml >> second.log 2>&1 &
for port in 7480 7481; do must await 30 curl -sf http://127.0.0.1:$port/readyz; must ctl link a 1 --mirror 127.0.0.1:$port; done
python3 "$CASES/../admitted/balanced-mirrors-refuse-clients/proxy.py" 7490 7480 $(control || echo 7481) 2> proxy.log &
must await 10 curl -sf http://127.0.0.1:7490/readyz
failed=0
for _ in $(seq 10); do ctl link a 1 --mirror http://127.0.0.1:7490 > out 2>&1 || { failed=$((failed + 1)); cp out failure; }; done
[ $failed = 0 ] && right "all 10 reads through the proxy succeed"
cat failure; grep -q token failure || unfit "the reads fail for another reason"
bug "$failed of 10 reads through the proxy are refused"
