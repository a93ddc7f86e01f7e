#!/bin/bash
# Promise (docs/reference/limits.md): "A packet that is too large for a link is dropped", and that costs no other tenant its own.
# A trunk that takes jumbo frames has red's line in VLAN 100. It shares VLAN 99 with the operator's bridge, which forwards that over the link's twin.
# A host in VLAN 99 sends frames of 2,000 bytes, and red sends small ones between them.
# Right: red's all arrive.
# Instead: red loses some 95% of its frames.
# Cause: user space gives up a batch at the first frame that a device refuses. A service's frames are measured first, but Link.flows and Port.admitFlows in
# internal/switches/pipeline send a twin's frames out of the same port with leave, and not with MTU.leave.
# CONTROL=1: the frames in VLAN 99 have 1,500 bytes.
. "$(dirname "$0")/../../ovs/lib.sh"; . "$LIB/probe.sh"
TWINS=1 network "$WEST $EAST" "w-e:1"; customer w near --shared 99; customer e far --shared 99
at w ip link set dev near mtu 9000; at h-near ip link set dev eth0 mtu 9000
flow w in_port=near-twin,actions=output:e-twin; flow e in_port=w-twin,actions=output:far-twin
agents; change --service red,e-line,w,e,from_port=near,from_vlan=100,to_port=far,to_vlan=100
within 30 reaches h-near h-far "$(tag 100)" && within 30 reaches h-near h-far "$(tag 99)" || broken "a VLAN carries nothing"
size=2000; ! control || size=1500
red=$(python3 - $size <<'END'
import ctypes, socket, struct, sys, time

def port(space, protocol):
    with open('ns/' + space) as f:
        ctypes.CDLL(None).setns(f.fileno(), 0)
    s = socket.socket(socket.AF_PACKET, socket.SOCK_RAW)
    s.setsockopt(socket.SOL_SOCKET, 33, 1 << 26)  # SO_RCVBUFFORCE
    s.bind(('eth0', protocol))
    return s

def frame(vlan, size, text):
    return bytes.fromhex('060000000002' '060000000001' '8100') + struct.pack('!HH', vlan, 0x88b6) + text.ljust(size, b'.')

far, near, red = port('h-far', 3), port('h-near', 0), 0
for _ in range(100):
    for _ in range(4):
        near.send(frame(99, int(sys.argv[1]), b'blue'))
        near.send(frame(100, 100, b'red!'))
    time.sleep(0.04)
far.settimeout(2)
try:
    while True:
        red += b'red!' in far.recv(9999)
except TimeoutError:
    print(red)
END
) || broken "nothing was sent"
[ "$red" -ge 390 ] || bug "oversize frames in the shared VLAN have cost red $((400 - red)) of 400 frames"
right "red loses nothing to the shared VLAN's frames"
