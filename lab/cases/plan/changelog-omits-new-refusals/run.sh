#!/bin/bash
# Commands that follow the manual of 13b75d06 are run with its cairnctl, and then with the present one. CONTROL=1: with 13b75d06's both times.
# Right: each still works, or the changelog's newest entry tells of it.
OFFLINE=1
. "$(dirname "$0")/../../released.sh"
NEWS=$(sed '/^## Sixth release/q' "${2:-$(dirname "$0")/../../../..}/CHANGELOG.md") || exit 2
. "$(dirname "$0")/../lib.sh"
switches w,west,edge fw,west,firewall e,east,edge n1,north,edge n2,north,edge
links w,1,fw,1,2 fw,2,e,1,2 e,2,n1,1,2 n1,2,n2,1,2
"$RELEASED/cairnctl" init net t > /dev/null || unfit init
mkdir today; cp net/switches.csv today # As 'export csv' writes a link whose own cost is above its floor.
printf '%s\n' a,a_port,b,b_port,cost,state,floor,usable,why,unvouched,duct w,1,fw,1,7,up,2,true,,false, > today/links.csv
policies west,east,firewall; "$RELEASED/cairnctl" init net u > /dev/null || unfit init
control && BIN=$RELEASED
broken=0
# try PATTERN ARGUMENTS...: the command writes "out". PATTERN finds a line of the changelog that would tell of it.
try() {
	local told=$1; shift
	rm -rf out; "$RELEASED/cairnctl" "$@" > /dev/null || unfit "13b75d06 refuses $*"
	rm -rf out; "$BIN/cairnctl" "$@" > /dev/null || grep -qE "$told" <<< "$NEWS" || { echo "  now refused: cairnctl $*"; broken=$((broken + 1)); }
}
try 'plan draft.*no policy names' plan draft out --after t/plan --policy west,east,firewall
try 'plan draft.*no policy names' plan draft out --after u/plan --switch n1,south,edge --switch n2,south,edge
try '`init`.*floor' init today out
[ $broken = 0 ] || bug "$broken commands of the released manual fail, and the changelog gives no step for them"
right "each works, or is in the changelog"
