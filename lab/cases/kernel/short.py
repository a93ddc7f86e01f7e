"""short.py NAMESPACES FROM PORT LENGTH

Sends one frame of 60 bytes out of eth0 of the namespace FROM, with UDP from 10.1.0.2 to PORT of 10.2.0.2.
Its IP header gives LENGTH as the packet's. With less than 28, a part of the UDP header lies in the frame's padding.
"""
import ctypes, os, socket, struct, sys

folder, sender, port, length = sys.argv[1:]
with open(os.path.join(folder, sender)) as space:
    if ctypes.CDLL(None).setns(space.fileno(), 0):
        sys.exit('cannot enter ' + sender)
out = socket.socket(socket.AF_PACKET, socket.SOCK_RAW)
out.bind(('eth0', 0))
ip = struct.pack('!BBHIBBH', 0x45, 0, int(length), 0, 64, 17, 0) + socket.inet_aton('10.1.0.2') + socket.inet_aton('10.2.0.2')
ip = ip[:10] + struct.pack('!H', 0xffff - sum(struct.unpack('!10H', ip)) % 0xffff) + ip[12:]
out.send((bytes.fromhex('060000000002' '060000000003' '0800') + ip + struct.pack('!4H', 9000, int(port), 8, 0)).ljust(60, b'\0'))
