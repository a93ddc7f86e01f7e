#!/bin/bash
# A reader's key is removed, and it reads 40 times. Right: no read blames a torn connection, and some say that access is denied. CONTROL=1: it keeps its key.
. "$(dirname "$0")/../../admitted/cluster.sh"
triangle; cluster; reader d
control && { await 60 as d route a c && right "it reads"; bug "a reader cannot read"; }
must change --remove-key d; await 60 says 'access is denied' as d route a c || bug "it is never told"
for _ in $(seq 40); do as d route a c; done > reads.log 2>&1
grep -q 'access is denied' reads.log || bug "no read is denied"
grep -m 3 -E 'write: (broken pipe|connection reset)' reads.log && bug "$(grep -c 'no controller answered' reads.log) of 40 reads say that no controller answered"
right "$(grep -c 'access is denied' reads.log) of 40 are denied"
