#!/bin/bash
# policies.csv was typed with a first column of notes, and two rows in turn have a ditto mark (") there. CONTROL=1: they say "ditto".
# Right: every row is a policy of the plan, or the file is refused.
OFFLINE=1; . "$(dirname "$0")/../lib.sh"
switches w,west,edge fw,west,firewall e,east,edge
links w,1,fw,1,10 fw,2,e,1,10 w,2,e,2,5
control && same=ditto || same='"'
table policies note,from_region,to_region,via_role audit,west,west,firewall $same,east,west,firewall $same,west,east,firewall
cat net/policies.csv; echo ---
if ! "$BIN/cairnctl" init net t > out 2>&1; then
	cat out; grep -q 'policies.csv, line' out && ! control && right "the file is refused"
	unfit init
fi
grep -iE 'polic|region' out
grep -q 'from east to west' out && right "all three policies are in the plan"
bug "the policy from east to west is dropped"
