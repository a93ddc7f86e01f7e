#!/bin/bash
# The operator refreshes an exported folder with 'cairnctl import'. The drawing gives e no region, so the import guesses west,
# which takes e out from behind the firewall. CONTROL=1: the same import goes into a new folder.
# Right: "Only an export of the present plan may ... move a switch out of a region that a policy names", so a step refuses.
OFFLINE=1; . "$(dirname "$0")/../lib.sh"
switches w,west,edge fw,west,firewall e,east,edge e2,east,edge
links w,1,fw,1,10 fw,2,e,1,10 w,2,e,2,5 e,3,e2,1,1
policies west,east,firewall
found
cat > drawing.gml <<'END'
graph [
  node [ id 0 label "w" region "west" role "edge" ]
  node [ id 1 label "fw" region "west" role "firewall" ]
  node [ id 2 label "e" role "edge" ]
  node [ id 3 label "e2" region "east" role "edge" ]
  edge [ source 0 target 1 cost 10 ]
  edge [ source 1 target 2 cost 10 ]
  edge [ source 0 target 2 cost 5 ]
  edge [ source 2 target 3 cost 1 ]
]
END
control || ctl plan export edited --after t/plan || unfit export
ctl import drawing.gml edited || { control && unfit import; right "the import is refused"; }
if ! ctl plan draft change --after t/plan --network edited > out 2>&1; then
	cat out; grep -q 'move e out of the region' out && right "the draft is refused"
	unfit draft
fi
cat out
grep -q 'switch e, edge in east -> edge in west' out && bug "a guessed region lifts the policy from w to e, with no objection"
right "e stays in the east"
