"""An appliance that copies tagged IP packets from its port "to" to its port "from".

While there is a file "addresses", it gives each the Ethernet addresses of the first that it then saw. With a file "tag" it gives them that one's VLAN tag.
"""
import os, socket, struct

into, out = socket.socket(socket.AF_PACKET, socket.SOCK_RAW), socket.socket(socket.AF_PACKET, socket.SOCK_RAW)
into.bind(('to', 3))
into.setsockopt(263, 8, 1)  # PACKET_AUXDATA, which has the tag
out.bind(('from', 0))
first: dict[str, bytes] = {}
while True:
    frame, (aux,), _, _ = into.recvmsg(2000, 100)
    if frame[12:14] != b'\x08\x00':
        continue
    parts = {'addresses': frame[:12], 'tag': struct.pack('!HH', 0x8100, *struct.unpack_from('H', aux[2], 16))}
    if os.path.exists('addresses'):
        first = first or parts
    out.send(b''.join((first if first and os.path.exists(name) else parts)[name] for name in parts) + frame[12:])
