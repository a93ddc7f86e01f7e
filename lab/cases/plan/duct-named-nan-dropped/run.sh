#!/bin/bash
# Two links share a duct that has a town's code for a name, NAN. The plan is exported as GraphML, and imported. CONTROL=1: the duct is LYS.
# Right: the duct is kept, or the import says that it left it out.
. "$(dirname "$0")/../lib.sh"
duct=NAN; control && duct=LYS
switches a,west,edge b,west,core c,east,edge; table links a,a_port,b,b_port,cost,duct a,1,b,1,10,$duct b,2,c,1,10, a,2,c,2,50,$duct
cluster; ctl export graphml today.graphml && grep -q ">$duct<" today.graphml || unfit export
ctl import today.graphml again > said 2>&1 || unfit "$(cat said)"
cat said again/links.csv
grep -qi $duct said again/links.csv && right "the duct is kept, or named"
bug "the import of Cairn's own export drops a duct, and says nothing"
