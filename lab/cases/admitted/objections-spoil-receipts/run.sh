#!/bin/bash
# Another desk has once had a drain refused. A site is lost, and 'recover draft' is given the files in that desk's receipts folder, as the manual says.
# Right: it drafts the order. CONTROL=1: no drain was refused.
. "$(dirname "$0")/../cluster.sh"
triangle; cluster; reader night
must as night drain b --for 3h $ONCALL
control || { as night drain b --for 1h $ONCALL && unfit "the shorter drain was not refused"; }
crash c1 c2 c3; must await 20 says 'TOO FEW' ctl status
ctl recover draft order $(find night/receipts -type f) --remove c1,c2,c3 > /dev/null && right "the order is drafted"
bug "the draft fails on a file that cairnctl itself put among the receipts"
