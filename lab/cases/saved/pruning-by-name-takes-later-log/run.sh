#!/bin/bash
# needs: seconds=90
# Promise: "To free space, delete the numbered files in its archive folder in the order of their names, up to some .view file. That is safe"
# (operating/mirror.md#its-size). While a mirror is away the plan changes six times, and the cluster is recovered. The mirror returns and fills
# its gap. The operator deletes the files whose names come before the recovery's view. The controllers are stopped by then, which stands for the
# time after their kept blocks have gone. CONTROL=1: the plan changes twice.
# Right: every version from that view on can still be read.
# Instead: the log that follows the view is deleted too, with the versions up to the mirror's return, and a change of the plan among them.
# Cause: file.name (internal/mirror/archive) pads a file's number and version, but not the epoch and part of one that fills a gap.
# So NUMBER-VERSION-2-10.log comes before NUMBER-VERSION-2-8.view.
[ -z "$2" ] || export CHECKOUT=$(realpath "$2")
. "$CHECKOUT/lab/cases/admitted/cluster.sh" || exit 2
export LC_ALL=C
version() { ctl status --json | jq .version; }
whole() { says 'missing_versions 0' curl -s http://127.0.0.1:7480/metrics && says 'rate|promise' ctl history && ! says 'NOT SEARCHED' ctl history; }
triangle; cluster; mirror; mirror_fresh || unfit "no mirror"; sleep 2; stop mirror; left=$(version)
for i in $(seq "$(control && echo 2 || echo 6)"); do must change --rate 400$i; done
await 120 holds ".version > $left + 1044" status || unfit "too few versions"
crash c1 c2 c3; sleep 2; newcomers 127.0.0.1 1 2 3
must ctl recover draft r --remove c1,c2,c3 --add new; sign_order r; join_order r n1 n2 n3; must ctl recover apply r; well
must change --rate 4321; kept=$(version); sleep 2
mirror; mirror_fresh && await 30 whole && await 10 ctl link a 1 --mirror 127.0.0.1:7480 --version $kept || unfit "the gap is not filled"
stop c4 c5 c6 c7 n1 n2 n3
view=$(ls t/archive | grep -E '^[0-9]+(-[0-9]+){3}\.view$') || unfit "the recovery has no view"; ls t/archive | grep '^[0-9]'
for file in $(ls t/archive | grep '^[0-9]'); do [ $file = $view ] && break; rm t/archive/$file; done
stop mirror; mirror; await 20 ctl history || unfit "the mirror does not answer"; ctl history | grep -v signed
ctl link a 1 --mirror 127.0.0.1:7480 --version $kept && says 'at up to 4321' ctl history || bug "pruning up to a view lost versions and a change of the plan that came after it"
right "the versions after the view are kept"
