#!/bin/bash
# The operators move a link into another duct, and change nothing else. A read of the whole network shows that.
# Right: a watch, diff and the link's history each give the changed link. CONTROL=1: they change its floor instead.
PROGRAM=rig
. "$(dirname "$0")/../cluster.sh"
triangle; table links a,a_port,b,b_port,cost,duct a,1,b,1,10,north b,2,c,1,10,river a,2,c,2,50,south
cluster; rig; mirror; must mirror_fresh; sleep 3
ctl watch --json > watch.log 2>&1 &
must await 10 test -s watch.log
before=$(ctl link a 1 --json | jq .version)
must ctl export csv was --mirror 127.0.0.1:7480 --version $before
must ctl plan export edited
sed -i "s/^a,1,b,1,10,north/a,1,b,1,$(control && echo 9,north || echo 10,south)/" edited/links.csv
must change --network edited; sleep 2
must ctl export csv is --mirror 127.0.0.1:7480
diff was/links.csv is/links.csv && unfit "the mirror's two networks are the same"
must ctl diff $before; cat step.log
changed='any(.. | objects; .a == "a" and .b == "b" and (.ducts == "south" or .floor == 9))'
missed=
[ "$(jq -s "$changed" watch.log)" = true ] || missed="$missed watch"
[ "$(ctl diff $before --json | jq "$changed")" = true ] || missed="$missed diff"
[ "$(ctl history a 1 --json | jq "$changed")" = true ] || missed="$missed history"
[ -z "$missed" ] && right "all three give the changed link"
bug "the link differs between the two versions, and these leave it out:$missed"
