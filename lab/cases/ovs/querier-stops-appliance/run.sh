#!/bin/bash
# The firewall's appliance is a Linux bridge, which snoops on multicast as it does by default. The tenant blue has a service for 0.0.0.0/0, and its router
# sends one IGMP general query, as any multicast router does every 125 s. CONTROL=1: it sends none.
# Right: the packets of another tenant, red, still arrive.
. "$(dirname "$0")/../lib.sh"; . "$LIB/probe.sh"
command -v nft > /dev/null || broken "no nft"
network "$WEST $FW $EAST" "w-fw:1 fw-e:1" "$POLICY"
for p in a b; do customer w $p; done; for p in c d; do customer e $p; done
agents; appliance fw
at wall ip link add name wall up type bridge && at wall ip link set dev to master wall && at wall ip link set dev from master wall &&
	at wall nft 'table bridge wall { chain through { type filter hook forward priority 0; policy drop; udp dport 9000 accept; }; }' || broken "no appliance"
sleep 2; agents
change --service "red,10.2.0.0/24,w,e,from_port=a,to_port=c,to_mac=$MAC" --service "blue,0.0.0.0/0,w,e,from_port=b,to_port=d,to_mac=$MAC"; carrying 2
within 20 reaches h-a h-c && within 20 reaches h-b h-d || broken "the services carry nothing"
control || at h-b python3 - <<'END' || broken "no query was sent"
import socket, struct
def summed(b, at):
    return b[:at] + struct.pack('!H', 0xffff - sum(struct.unpack(f'!{len(b) // 2}H', b)) % 0xffff) + b[at + 2:]
s = socket.socket(socket.AF_PACKET, socket.SOCK_RAW)
s.bind(('eth0', 0))
ip = summed(bytes.fromhex('46c00020 00004000 01020000 0a010001 e0000001 94040000'), 10)
s.send(bytes.fromhex('01005e000001 060000000003 0800') + ip + summed(bytes.fromhex('11640000 00000000'), 2))
END
for _ in 1 2; do sleep 12; probe h-a h-c; say "$GOT of red's 20 packets arrived"; done
ctl service status
[ "$GOT" -gt 0 ] || bug "one IGMP query of the tenant blue has stopped the tenant red at the appliance"
right "red's packets arrive"
