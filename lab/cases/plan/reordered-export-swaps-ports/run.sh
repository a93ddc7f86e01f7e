#!/bin/bash
# A graph tool saves Cairn's GraphML with an edge's ends the other way round, which in an undirected graph is the same edge. NetworkX does so
# whenever the nodes' order has changed. CONTROL=1: the file is as exported. Right: each port stays on its switch, or the file is refused.
. "$(dirname "$0")/../lib.sh"
switches a,west,edge b,west,core c,east,edge; links a,eth1,b,eth2,10 b,eth3,c,eth4,10
cluster; ctl export graphml today.graphml || unfit export
grep -q 'edgedefault="undirected"' today.graphml || right "a tool must keep a directed edge's ends"
control || sed -i 's/source="a" target="b"/source="b" target="a"/' today.graphml
ctl import today.graphml again || { control && unfit import; right "the file is refused"; }
cat again/links.csv
grep -qE '^(a,eth1,b,eth2|b,eth2,a,eth1),' again/links.csv && right "the ports stay"
bug "the import gives each switch the other's port, and says nothing"
