#!/bin/bash
# An export of the switches 1, 2 and 3 has been saved as GML, where ids are numbers from 0 and names are labels. CONTROL=1: the switches are s1, s2 and s3.
# Right: it imports, with each port on its switch, as in the sixth release.
OFFLINE=1 . "$(dirname "$0")/../lib.sh"
s=; control && s=s
cat > today.gml <<END
graph [
 node [ id 0 label "${s}1" ] node [ id 1 label "${s}2" ] node [ id 2 label "${s}3" ]
 edge [ source 0 target 1 a "${s}1" a_port "e1" b "${s}2" b_port "e2" cost 10 ]
 edge [ source 1 target 2 a "${s}2" a_port "e3" b "${s}3" b_port "e4" cost 10 ]
]
END
"$BIN/cairnctl" import today.gml again && grep "^${s}1,e1,${s}2,e2," again/links.csv && right "it imports"
bug "a sound file is refused, since one end's name is the other's id"
