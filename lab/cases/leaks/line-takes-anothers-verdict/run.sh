#!/bin/bash
# Promise (docs/using/filters.md#the-ingress-filter): "All packets reach it by one port, so their source MAC address is replaced by one that stands for the tenant's port."
# The ingress filter at w is written as the manual says, by the addresses of `port list`. It passes all IP of the port "admin". Of the port "guest" it drops UDP port 23,
# and passes the rest. Whatever else comes is dropped. The guest has an Ethernet line.
# Right: the guest's packets for port 23 are dropped, whatever source address it gives them.
# Instead: a line's frames reach the filter with the source that the customer chose. So the rules for the guest's port never match, and with the address that
# stands for "admin", which is a hash of that name and no secret, its frames get admin's verdict: 20 of 20 arrive.
# Cause: Compiler.enter in internal/switches/pipeline/rule.go sets SourceAtFilter only if the payload has a prefix. Nothing else tells the filter a line's port,
# and nothing keeps a line's frame from bearing another port's address.
# CONTROL=1: the guest has an IP service between the same ports instead.
export CASES=${CASES:-$(realpath "${2:-.}")/lab/cases}
. "$CASES/ovs/lib.sh" || exit 2; . "$LIB/probe.sh"
network "$WEST $EAST" "w-e:1"
customer w admin --filtered; customer w guest --filtered; customer e far
ADMIN=$(from_port w admin) GUEST=$(from_port w guest)
flow w/cairn-ingress "priority=1,$ADMIN,ip,actions=in_port" "priority=2,$GUEST,udp,tp_dst=23,actions=drop" "priority=1,$GUEST,ip,actions=in_port"
agents
if control; then change --service "guest,10.2.0.0/24,w,e,from_port=guest,to_port=far,to_mac=$MAC"; else change --service guest,e-line,w,e,from_port=guest,to_port=far; fi
carrying 1
# sent SOURCE PORT: how many of 20 packets from that MAC address, for that UDP port, come from the guest to the far end
sent() {
	python3 - "$W/ns" "${1//:/}" "$2" <<'END' || broken "no packets were sent"
import ctypes, os, select, socket, struct, sys, time
def at(name, protocol):
    with open(f'{sys.argv[1]}/{name}') as space: ctypes.CDLL(None).setns(space.fileno(), 0)
    s = socket.socket(socket.AF_PACKET, socket.SOCK_RAW); s.bind(('eth0', protocol)); return s
into, out, mark, got = at('h-far', 0x800), at('h-guest', 0), os.urandom(32), 0
ip = struct.pack('!BBHIBBH', 0x45, 0, 60, 0, 64, 17, 0) + socket.inet_aton('10.1.0.2') + socket.inet_aton('10.2.0.2')
ip = ip[:10] + struct.pack('!H', 0xffff - sum(struct.unpack('!10H', ip)) % 0xffff) + ip[12:]
for _ in range(20):
    out.send(bytes.fromhex('060000000002' + sys.argv[2] + '0800') + ip + struct.pack('!4H', 9000, int(sys.argv[3]), 40, 0) + mark); time.sleep(0.01)
while select.select([into], [], [], 1)[0]: got += mark in into.recv(2048)
print(got)
END
}
works() { [ "$(sent "${GUEST#*=}" 80)" -gt 0 ]; }
within 20 works || broken "the service carries nothing"
say "from the guest's own address: $(sent 06:00:00:00:00:03 80) of 20 for port 80, which its rule passes, and $(sent 06:00:00:00:00:03 23) for port 23"
BARRED=$(sent "${ADMIN#*=}" 23); say "from the address that stands for admin: $BARRED of 20 for port 23"
[ "$BARRED" = 0 ] || bug "the guest's line got admin's verdict at the ingress filter: $BARRED of 20 barred packets arrived"
right "the barred packets were dropped"
