#!/bin/bash
# Another program fills c1's disk for a few seconds, during which the operators change the plan. c1 outlives that, and then has room again.
# Nothing is damaged, and nothing crashes. Right: `inspect` passes c1's folder, also after a restart. CONTROL=1: the disk is not filled.
. "$(dirname "$0")/../cluster.sh"
triangle; found
mv t/c1/data first; mkdir t/c1/data; must mount -t tmpfs -o size=100m,mode=700 small t/c1/data; must cp -a first/. t/c1/data
start $ALL; well
must change --service first,10.0.0.0/24,a,c; sleep 2
control || cat /dev/zero > t/c1/data/other-program 2> /dev/null
must change $(for i in $(seq 200); do echo --service s$i,10.1.$i.0/24,a,c; done); sleep 2
rm -f t/c1/data/other-program
kill -0 ${PID[c1]} || unfit "c1 stopped: $(tail -n 1 c1.log)"
sleep 20; well; must change --service last,10.2.0.0/24,a,c; sleep 2
stop c1; start c1; well; sleep 3; stop c1
ls -l t/c1/data; ctl inspect t/c1 > inspect.log 2>&1 && right "inspect passes"
bug "a disk that was only full for a moment fails inspect for good: $(tail -n 2 inspect.log | xargs)"
