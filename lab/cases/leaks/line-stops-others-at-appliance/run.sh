#!/bin/bash
# Promise: customers stay apart, no customer's frame is taken for Cairn's, and an appliance gets each tenant in a VLAN of its own.
# The appliance is the manual's Linux bridge (docs/using/filters.md#an-appliance). The tenant red has an IP service through it, and another
# customer has an Ethernet line. That one sends one frame from each of the lawful, locally administered addresses 06:ca:80:01:00:08 to 06:ca:80:10:00:08.
# Right: red's packets still arrive.
# Instead: all of them are lost until the appliance forgets the addresses (300 s, and each frame renews that). The status says that red carries, and its ping loses nothing.
# Cause: in internal/switches/pipeline, Compiler.inspect (rule.go) replaces the source address only of IP services ("an appliance may learn addresses, so no
# tenant chooses one"), and stop.forIP (inspect.go) addresses their packets to the ticket, 06:ca:ZONE:STEP, which is counted up from 06:ca:80:01:00:08.
# A line's frames keep their source, so the appliance learns red's ticket on the port by which red's packets come in, and discards them.
# CONTROL=1: the line's frames come from 06:cb:... instead.
export CASES=${CASES:-$(realpath "${2:-.}")/lab/cases}
. "$CASES/ovs/lib.sh" || exit 2; . "$LIB/probe.sh"
command -v nft > /dev/null || broken "no nft"
network "$WEST $FW $EAST" "w-fw:1 fw-e:1" "$POLICY"
for p in a b; do customer w $p; done; for p in c d; do customer e $p; done
agents; appliance fw
at wall ip link add name wall up type bridge && at wall ip link set dev to master wall && at wall ip link set dev from master wall &&
	at wall nft 'table bridge wall { chain through { type filter hook forward priority 0; policy drop; vlan type ip udp dport 9000 accept; }; }' || broken "no appliance"
sleep 2; agents
change --service "red,10.2.0.0/24,w,e,from_port=a,to_port=c,to_mac=$MAC" --service bank,e-line,w,e,from_port=b,to_port=d; carrying 2
within 20 reaches h-a h-c && within 20 reaches h-b h-d || broken "the services carry nothing"
vendor=06ca; ! control || vendor=06cb
at h-b python3 - $vendor <<'END' || broken "no frame was sent"
import socket, sys, time
s = socket.socket(socket.AF_PACKET, socket.SOCK_RAW)
s.bind(('eth0', 0))
for n in range(1, 17):
    s.send(bytes.fromhex(f'ffffffffffff {sys.argv[1]}80{n:02x}0008 0806 0001080006040001').ljust(60, b'\0'))
    time.sleep(0.01)
END
for _ in 1 2; do sleep 5; probe h-a h-c; say "$GOT of red's 20 packets arrived"; done
ctl service status red; ctl service ping red
[ "$GOT" -gt 0 ] || bug "16 frames of a line's customer have stopped the tenant red at the appliance"
right "red's packets arrive"
