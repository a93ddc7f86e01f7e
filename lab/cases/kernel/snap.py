"""snap.py NAMESPACES FROM CONTROL

Sends one frame of 802.2 out of eth0 of the namespace FROM. It has a SNAP header for IPv4 with that control byte, of which 3 is the usual,
and a datagram from 10.1.0.2 to port 9 of 10.2.0.2.
"""
import ctypes, os, socket, struct, sys

folder, sender, control = sys.argv[1:]
with open(os.path.join(folder, sender)) as space:
    if ctypes.CDLL(None).setns(space.fileno(), 0):
        sys.exit('cannot enter ' + sender)
out = socket.socket(socket.AF_PACKET, socket.SOCK_RAW)
out.bind(('eth0', 0))
ip = struct.pack('!BBHIBBH', 0x45, 0, 60, 0, 64, 17, 0) + socket.inet_aton('10.1.0.2') + socket.inet_aton('10.2.0.2')
ip = ip[:10] + struct.pack('!H', 0xffff - sum(struct.unpack('!10H', ip)) % 0xffff) + ip[12:]
body = bytes([0xaa, 0xaa, int(control), 0, 0, 0, 8, 0]) + ip + struct.pack('!4H', 9000, 9, 40, 0) + bytes(32)
out.send(bytes.fromhex('060000000002' '060000000003') + struct.pack('!H', len(body)) + body)
