#!/bin/bash
# Promise (docs/using/lines.md): a line "carries every frame unchanged, ARP, LLDP, spanning tree, tags and MPLS included". The page's limits admit this one.
# A line joins two whole ports. The customer sends tagged frames with the drop-eligible bit, as a policer marks yellow frames.
# Right: they come out as they went in.
# Instead: all arrive, with that bit clear.
# Cause: Open vSwitch in user space puts back the tag that Linux took off a frame, and drops the bit as it does (eth_push_vlan). No flow of
# internal/switches/pipeline can see it by then.
# CONTROL=1: the frames have the same tags without that bit.
export CASES=${CASES:-$(realpath "${2:-.}")/lab/cases}
. "$CASES/ovs/lib.sh" || exit 2; . "$LIB/probe.sh"
network "$WEST $EAST" "w-e:1"; customer w a; customer e b; agents
change --service bank,e-line,w,e,from_port=a,to_port=b
within 30 reaches h-a h-b || broken "the line carries nothing"
# tags HEX: the tags with which a frame that is sent with those comes out
tags() {
	python3 - "$W/ns" "$1" <<'END' || broken "no frames were sent"
import ctypes, os, select, socket, struct, sys
def at(name, protocol):
    with open(f'{sys.argv[1]}/{name}') as space: ctypes.CDLL(None).setns(space.fileno(), 0)
    s = socket.socket(socket.AF_PACKET, socket.SOCK_RAW); s.bind(('eth0', protocol)); s.setsockopt(263, 8, 1); return s # PACKET_AUXDATA
into, out, rest, got = at('h-b', 3), at('h-a', 0), b'\x88\xb6' + os.urandom(50), set()
for _ in range(5): out.send(bytes.fromhex('060000000002060000000003' + sys.argv[2]) + rest)
while select.select([into], [], [], 1)[0]:
    data, (aux,), _, _ = into.recvmsg(2048, 100); status, tci, kind = struct.unpack('I12xHH', aux[2])
    if data.endswith(rest): got.add((f'{kind:04x}{tci:04x}' if status & 16 else '') + data[12:-len(rest)].hex() or 'untagged')
print(*sorted(got) or ['nothing'])
END
}
control && BIT=a || BIT=b; CHANGED=0
for sent in 8100a000 "8100${BIT}064" "88a8${BIT}064" "88a8${BIT}0648100${BIT}007"; do
	came=$(tags "$sent"); echo "sent $sent, and came $came"; [ "$came" = "$sent" ] || CHANGED=$((CHANGED + 1))
done
[ "$CHANGED" = 0 ] || bug "the line changed $CHANGED of 4 kinds of frames"
right "each frame came out as it went in"
