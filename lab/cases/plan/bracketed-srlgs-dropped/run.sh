#!/bin/bash
# A GML file gives two links of a triangle the shared risk groups [101, 102] and [102, 103], with no quotes. CONTROL=1: in quotes.
# Right: both lie in the duct 102, so the service over them is not called protected. To refuse the file is right.
. "$(dirname "$0")/../lib.sh"
cat > drawing.gml <<'END'
graph [
  node [ id 1 label "a" ]
  node [ id 2 label "b" ]
  node [ id 3 label "c" ]
  edge [ source 1 target 2 srlg [101, 102] ]
  edge [ source 1 target 3 srlg [102, 103] ]
  edge [ source 3 target 2 ]
]
END
control && sed -i -E 's/\[10[0-9, ]*\]/"&"/' drawing.gml
"$BIN/cairnctl" import drawing.gml net || { control && unfit import; right "the file is refused"; }
cat net/links.csv
services pay,10.2.0.0/24,a,b; lab
await 30 says '^pay .*(protected|spur)' ctl service status pay || unfit "the service does not carry: $(ctl service status pay 2>&1)"
await 5 says '^pay .* protected' ctl service status pay && bug "the ducts are dropped unsaid, and the service is called protected by a link in the same duct"
right "the two links share a duct"
