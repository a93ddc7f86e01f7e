#!/bin/bash
# Promise (docs/guarantees.md#traffic): "No mixture of old and new rules, no failed link and no lost flow makes a service's packet ... cross what it must avoid."
# The service pay avoids the duct "bridge", and goes by w - m - n - o - e. The backup of its first link goes by w - a - n. The operators unwire o - e, which leaves
# pay no route, and the link w - m is cut. A second change of the plan then says that w - a lies in that duct.
# Right: 10 s later none of pay's packets takes the link w - a.
# Instead: the backup stays for as long as the link is down, and takes all of them through the duct. They are dropped further on, and the status says only "down".
# Cause: a leg with a hop that has left the plan yields no crossings (Fabric.AppendLeg in internal/state/fabric/follow.go), so the call of unlawfulBackups in
# internal/controller/paths/service.go checks none. index.isSpare in protect.go keeps an unused backup round a link that is down.
# CONTROL=1: o - e stays wired.
# needs: cores=3 seconds=60
export CASES=${CASES:-$(realpath "${2:-.}")/lab/cases}
. "$CASES/ovs/lib.sh" || exit 2; . "$LIB/probe.sh"
network "$WEST a,west,core m,west,core n,west,core o,west,core $EAST" "w-m:1 m-n:1 n-o:1 o-e:1 w-a:5 a-n:5 a-e:50"; hosts; agents
# links FOLDER DUCT_OF_W_A [ROW]
links() {
	ctl plan export "$1" > /dev/null || broken "no export"
	printf '%s\n' a,a_port,b,b_port,cost,duct w,m,m,w,1, m,n,n,m,1, n,o,o,n,1, "w,a,a,w,5,$2" a,n,n,a,5, a,e,e,a,50,bridge $3 > "$1/links.csv"
}
links first "" o,e,e,o,1,; change --network first; change --service "$PAY,$ENDS,avoid_ducts=bridge"; carried
within 15 has_backup w || broken "w has no backup"; sleep 3
control || offer --unwire o,e || { cat change.log; right "the unwiring was refused"; }
at w ip link set dev m down; sleep 3
links second bridge "$(! control || echo o,e,e,o,1,)"
offer --network second || { cat change.log; control && broken "the change was refused"; right "the change was refused"; }
sleep 10; ctl service status pay
nsenter --net=ns/a python3 -c '
import socket
s = socket.socket(socket.AF_PACKET, socket.SOCK_RAW); s.bind(("w", 3)); print(flush=True)
while True:
    if bytes([10, 1, 0, 2, 10, 2, 0, 2]) in s.recv(2048): print("seen", flush=True)' > seen & PID[tap]=$!
within 20 test -s seen || broken "no tap"
send h-w; sleep 1; end TERM tap
CROSSED=$(grep -c seen seen)
[ "$CROSSED" = 0 ] || bug "$CROSSED of 20 packets crossed the duct that they must avoid"
right "no packet crossed the duct"
