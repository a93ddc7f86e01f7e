#!/bin/bash
# After the last backup a switch gets a second key, which is stolen and replaced by a third. Every disk is lost, and the desk has both receipts.
# Right: the recovered plan does not take the stolen key again. CONTROL=1: the backup is from after the second key was given.
. "$(dirname "$0")/../cluster.sh"
triangle; cluster
must ctl keygen switch a second; must ctl keygen switch a third
must change --rate 5001; must ctl backup t/c1 nightly.bak
must change --add second/a.pub; sleep 1
control && must ctl backup t/c1 nightly.bak
must change --add third/a.pub --note 'the second key was stolen'
crash $ALL; rm -rf t/c?/data
must ctl restore nightly.bak t/c1; start c1; newcomers 127.0.0.1 1 2 3; must await 20 says STALE ctl status
must ctl recover draft order nightly.bak --remove c2,c3,c4,c5,c6,c7 --add new --accept-loss
sign_order order; join_order order n1 n2 n3; must ctl recover apply order; must await 30 says '1 more may fail' ctl status
change_by ctl -- --add second/a.pub || right "the stolen key is refused"
bug "a key that a lost change replaced is the switch's key again"
