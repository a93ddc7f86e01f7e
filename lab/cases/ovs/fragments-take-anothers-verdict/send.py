"""send.py NAMESPACES SENDER ADDRESSES SMALL

SENDER sends ten datagrams from 10.4.0.2 in 41 fragments each, with those Ethernet addresses. After each, h-w sends SMALL packets from 10.1.0.2.
Prints how many of the packets, and of the fragments, came to h-e.
"""
import ctypes, os, select, socket, struct, sys, time

folder, sender, addresses, small = sys.argv[1:]


def socket_in(name, protocol):
    with open(os.path.join(folder, name)) as space:
        if ctypes.CDLL(None).setns(space.fileno(), 0):
            sys.exit('cannot enter ' + name)
    s = socket.socket(socket.AF_PACKET, socket.SOCK_RAW)
    s.bind(('eth0', protocol))
    s.setsockopt(socket.SOL_SOCKET, 33, 1 << 24)  # SO_RCVBUFFORCE
    return s


def datagram(addresses, source, number, payload):
    udp = struct.pack('!4H', 9000, 9001, 8 + len(payload), 0) + payload
    for offset in range(0, len(udp), 1480):
        part, more = udp[offset:offset + 1480], offset + 1480 < len(udp)
        ip = struct.pack('!BBHHHBBH', 0x45, 0, 20 + len(part), number, more << 13 | offset // 8, 64, 17, 0) + socket.inet_aton(source) + socket.inet_aton('10.2.0.2')
        ip = ip[:10] + struct.pack('!H', 0xffff - sum(struct.unpack('!10H', ip)) % 0xffff) + ip[12:]
        yield bytes.fromhex(addresses + '0800') + ip + part


large, out, host = socket_in(sender, 0), socket_in('h-w', 0), socket_in('h-e', 0x800)
got = {b'tiny': 0, b'huge': 0}


def listen(seconds):
    end = time.monotonic() + seconds
    while select.select([host], [], [], max(end - time.monotonic(), 0))[0]:
        frame = host.recv(2048)
        for word in got:
            got[word] += word in frame


for number in range(1, 11):
    for fragment in datagram(addresses, '10.4.0.2', number, b'huge' * 15000):
        large.send(fragment)
        listen(0.001)
    for _ in range(int(small)):
        out.send(next(datagram('060000000002' '060000000003', '10.1.0.2', 0, b'tiny' * 8)))
        listen(0.02)
listen(0.5)
print(*got.values())
