#!/bin/bash
# A desk watches a fresh mirror, by HOST:PORT, through a tunnel with a round trip of 170 ms. Right: the watch is fresh for most of the time.
# CONTROL=1: the same tunnel is named by a URL, so that it carries plain HTTP, as it did for 13b75d06.
HERE=$(dirname "$(realpath "$0")")
. "$HERE/../cluster.sh"
triangle; cluster; mirror; must mirror_fresh
python3 "$HERE/tunnel.py" 7490 "${TRIP:-170}" 2> /dev/null & must await 20 curl -sf http://127.0.0.1:7490/readyz
address=127.0.0.1:7490; control && address=http://$address
stale() { timeout 15 "$BIN/cairnctl" --config t/client.toml watch --json --mirror $1 | python3 "$HERE/share.py"; }
stale 127.0.0.1:7480 > near & far=$(stale $address); wait $!
echo "stale for $far% of the time through the tunnel, and for $(cat near)% beside the mirror"
[ "$(cat near)" -lt 10 ] || unfit "the mirror itself was stale"
[ "$far" -lt 50 ] && right "the far watch is fresh"
bug "the far watch calls a fresh mirror stale"
