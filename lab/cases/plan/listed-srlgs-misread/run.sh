#!/bin/bash
# A GraphML file gives two parallel links the shared risk groups "[101, 102]" and "[102]", as Python prints its lists. CONTROL=1: with no brackets.
# Right: both lie in the duct 102, so the service over them is not called protected. To refuse the file is right.
. "$(dirname "$0")/../lib.sh"
cat > drawing.graphml <<'END'
<graphml xmlns="http://graphml.graphdrawing.org/xmlns">
  <key id="d0" for="edge" attr.name="srlg" attr.type="string"/>
  <graph edgedefault="undirected">
    <node id="a"/>
    <node id="b"/>
    <edge source="a" target="b"><data key="d0">[101, 102]</data></edge>
    <edge source="a" target="b"><data key="d0">[102]</data></edge>
  </graph>
</graphml>
END
control && sed -i 's/[][]//g' drawing.graphml
"$BIN/cairnctl" import drawing.graphml net || { control && unfit import; right "the file is refused"; }
cat net/links.csv
services pay,10.2.0.0/24,a,b; lab
await 30 says '^pay .*(protected|spur)' ctl service status pay || unfit "the service does not carry: $(ctl service status pay 2>&1)"
await 5 says '^pay .* protected' ctl service status pay; protected=$?
ctl service status pay
[ $protected = 0 ] && bug "the service is called protected, by a link in the same duct"
right "the two links share a duct"
