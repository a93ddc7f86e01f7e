#!/bin/bash
# Four survivors enter a lossless order whose new controllers never start, and give stale answers. The operators apply a second lossless
# order, with other new controllers, which have yet to start. Right: "until then reads are stale". CONTROL=1: the second order is only signed.
. "$(dirname "$0")/../cluster.sh"
triangle; cluster; newcomers 127.0.0.1 1 2 3; sleep 1
crash c1 c2 c3; sleep 2
must ctl recover draft first --remove c1,c2,c3 --add new; sign_order first; must ctl recover apply first
must await 10 says STALE ctl link a 2
rm -r new; newcomers 127.0.0.1 4 5 6
must ctl recover draft second --remove n1,n2,n3 --add new; sign_order second
control || must ctl recover apply second
await 10 says STALE ctl link a 2 && right "reads are stale"
ctl link a 2
bug "no order accepts a loss, and the four survivors give no answer"
