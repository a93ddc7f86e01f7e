"""padded.py NAMESPACES ADDRESS PORT LACKING

Sends five UDP packets of 46 bytes from h-w in VLAN 100, less their last LACKING bytes. Prints how many came to a socket in h-e.
A veth does not pad a short frame as a network card does. So each that leaves e's port "host" is sent again there, padded.
"""
import ctypes
import os
import select
import socket
import struct
import sys

folder, address, port, lacking = sys.argv[1], sys.argv[2], int(sys.argv[3]), int(sys.argv[4])
LEAST_FRAME, ALL_TYPES, mark = 60, 3, os.urandom(8)


def socket_in(name: str, at: tuple[str, int], family: int = socket.AF_PACKET, kind: int = socket.SOCK_RAW) -> socket.socket:
    with open(os.path.join(folder, name)) as space:
        if ctypes.CDLL(None).setns(space.fileno(), 0):
            sys.exit('cannot enter ' + name)
    s = socket.socket(family, kind)
    s.bind(at)
    return s


def frame(number: int) -> bytes:
    udp = struct.pack('!4H', 9000, port, 26, 0) + (mark + bytes([number])).ljust(18, b'\0')
    ip = struct.pack('!BBHIBBH', 0x45, 0, 46, 0, 64, 17, 0) + socket.inet_aton('10.1.0.2') + socket.inet_aton(address)
    ip = ip[:10] + struct.pack('!H', 0xffff - sum(struct.unpack('!10H', ip)) % 0xffff) + ip[12:]
    return bytes.fromhex('060000000002' '060000000003' '81000064' '0800') + (ip + udp)[:46 - lacking]


host = socket_in('h-e', (address, port), socket.AF_INET, socket.SOCK_DGRAM)
card, out = socket_in('e', ('host', ALL_TYPES)), socket_in('h-w', ('eth0', 0))
for number in range(5):
    out.send(frame(number))
got: set[bytes] = set()
while ready := select.select([host, card], [], [], 1)[0]:
    for s in ready:
        data = s.recv(2048)
        if s is host:
            got.add(data)
        elif mark in data and len(data) < LEAST_FRAME:
            card.send(data.ljust(LEAST_FRAME, b'\0'))
print(len(got))
