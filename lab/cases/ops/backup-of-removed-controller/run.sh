#!/bin/bash
# The nightly backup runs on c7, which is then replaced. Its job goes on running. The folder knows that its controller is no member any more.
# Right: `backup` fails, or says that this controller was removed. CONTROL=1: c6 is replaced, and the backup must hold the later change.
. "$(dirname "$0")/../../admitted/cluster.sh"
triangle; cluster; must ctl backup t/c7 nightly
control && gone=c6 || gone=c7
newcomers 127.0.0.1 1; must change --remove-controller $gone --add new/n1.pub; must ctl join t/n1 t/plan t/trust; start n1; well; stop $gone
must change --wire a,2,c,2,60; sleep 2
ctl backup t/c7 nightly > backup.log 2>&1; status=$?; cat backup.log
! control && { [ $status != 0 ] || grep -qiE 'removed|no longer|not a member|no member' backup.log; } && right "the job is told"
must ctl plan export saved --backup nightly; grep -q ,60 saved/links.csv && right "the backup is up to date"
control && unfit "a member's backup lacks the change"
bug "the backup of a removed controller succeeds with no word, and lacks what was saved since"
