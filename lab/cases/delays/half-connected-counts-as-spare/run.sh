#!/bin/bash
# needs: cores=4 seconds=35
#
# Promise: `cairnctl status` says how many more controllers may fail, and docs/operating/controllers.md has the operator
# stop one only while it says that one more may. `CairnNoSpareController` pages when one more failure would stop writes.
#
# A host firewall at c1 drops calls to its TCP port for peers. c1 has the lowest number, so it dials every Normal connection itself
# and votes on time, while it has no Bulk connection at all. c6 is stopped. The load is even, so no batch is long enough to need Bulk.
#
# Right: status does not count c1 as a spare, or else writes go on when one more is stopped.
# Instead: status says "1 more may fail" and calls c1 "voting" with no remark. The margin and spare metrics are 1, and /readyz is 200.
# The operator stops c5, and all seems well. Once switches change some hundred flows at a time, commits take seconds or stop altogether, until the firewall is mended.
#
# Cause: the margin goes by votes alone: peers.getsVotesOf (internal/replica/peers.go) feeds status and the metrics, and pings and votes take
# the Normal channel. Long batches (lanes.Term.sendBatch) and every catch-up reply (catchingUp.serve) take only Bulk, which the other
# end dials (mesh.Mesh.calls), with no fallback to Normal. The peers know: their cairn_peer_connected for c1 is 0. But neither status nor any
# alert reads mesh.Link.Connected.
#
# CONTROL=1 leaves the firewall out.
. "$(dirname "$0")/../lib.sh"
found 7 60; start $ALL; well; load -reads=false -rate 800 -burst 400 -texts 1 -slots 20000 -calm
[ -n "$CONTROL" ] || filter c1 input tcp dport 7000 drop
sleep 5; stop c6; sleep 3
ctl status > status.log; sed -n '3p; /^c1 /p' status.log
for c in c1 c2; do curl -s $(addr $c):9000/metrics | grep -E '^cairn_(spare|margin)_controllers|^cairn_peer_connected.* 0$' | xargs echo $c; done
curl -so /dev/null -w 'c1 /readyz %{http_code}\n' $(addr c1):9000/readyz
grep -q '1 more may fail' status.log || { [ -z "$CONTROL" ] || setup_failed "the cluster is not well"; exit 0; }
saved() { local from=$(wc -l < load.log); sleep $1; tail -n +$((from + 1)) load.log | tr '=' ' ' | awk '{s += $4; l += $6} END {print s + 0, l + 0}'; }
stop c5; read -r n late < <(saved 2); echo "with c5 stopped too, in 2 s of even load: $n updates saved, $late after over 500 ms"
kill -USR2 ${PID[load]}; sleep 5; read -r n late < <(saved 9)
echo "the same load, as 400 flows of one switch at a time: $n of about 7,200 updates saved in 9 s, $late after over 500 ms"; ctl status | sed -n '1p; 3p; /^c1 /p'
[ "$n" -gt 6000 ] && [ $((late * 50)) -lt "$n" ]
