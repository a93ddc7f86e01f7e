#!/bin/bash
# needs: cores=3 seconds=150
# Promise (docs/using/protection.md, README.md): when a link is cut, traffic takes a backup path with no controller, and loses at most 50 ms.
# On the kernel's datapath a line from w to e carries TCP. Linux hands that to the bridge in large packets, as it does by default from a container,
# a virtual machine, or a card with GRO. The links cannot split those themselves, like a card that does not know Cairn's headers.
# The controllers are stopped, so that the line stays on its backup, and w's link to e is cut.
# Right: TCP goes on as before.
# Instead: w drops every large packet for as long as the backup is in use. TCP crawls by its retransmissions, and small packets show nothing.
# Cause: pushBackup (internal/switches/pipeline/header.go) puts MPLS round a whole Ethernet frame, which Linux's mpls_gso cannot split.
# CONTROL=1: the sender splits its packets itself.
. "$(dirname "$0")/../lib.sh"
network "$WEST $EAST m,west,core" "w-e:1 w-m:5 m-e:5" "" line,e-line,,w,e,a,,b,,,
customer w a; customer e b
at h-a ip address add 10.9.0.1/24 dev eth0; at h-b ip address add 10.9.0.2/24 dev eth0
for p in e m; do at w ethtool -K $p tso off > /dev/null || broken "no ethtool"; done
! control || at h-a ethtool -K eth0 tso off gso off > /dev/null
started 1; within 60 shows 'protected 1, unprotected' ctl service status || broken "the line has no backup"
end KILL c1 c2 c3 c4
dropped() { at w ip -j -s link show dev "$1" | jq '.[0].stats64.tx.dropped'; }
# transfer PORT: 5 MB by TCP. Sets DROPPED to the packets that w could not send by that port.
transfer() {
	local before; before=$(dropped "$1")
	read -r BYTES AGAIN MS < <(python3 "$CASES/kernel/tcp.py" "$W/ns" h-a h-b 10.9.0.2 5000000 10); DROPPED=$(($(dropped "$1") - before))
	say "by $1: $BYTES bytes in $MS ms, $AGAIN segments sent again, $DROPPED packets dropped at w's port"
}
transfer e; [ "$BYTES $DROPPED" = "5000000 0" ] || broken "TCP does not work on the path itself"
at w ip link set dev e down; within 20 reaches h-a h-b || broken "the backup carries nothing"
probe h-a h-b; say "$GOT of 20 small packets take the backup"
transfer m
[ "$DROPPED" -lt 10 ] || bug "on the backup w dropped $DROPPED large packets of TCP, and $BYTES of 5000000 bytes came in $MS ms"
[ "$BYTES" = 5000000 ] || broken "TCP is slow for another reason"
right "TCP goes on over the backup"
