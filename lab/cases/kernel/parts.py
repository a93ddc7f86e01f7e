"""parts.py NAMESPACES FROM TO KIND [COUNT]: sends datagrams (20) out of eth0 of FROM, and prints how many came to TO with all their parts.

echo is a whole ICMP echo request, and echo-parts one in two fragments. short-part is such a first fragment with the IP length 24.
udp6 is a whole datagram for port 53, udp6-parts one in two fragments, and atomic a whole one that has a fragment header. Each of those has another source.
"""
import collections, ctypes, os, select, socket, struct, sys, time

folder, sender, receiver, kind, *rest = sys.argv[1:]
count, mark = int(rest[0]) if rest else 20, os.urandom(7)
ETHERNET = bytes.fromhex('060000000002' '060000000003')


def socket_in(name, protocol):
    with open(os.path.join(folder, name)) as space:
        if ctypes.CDLL(None).setns(space.fileno(), 0):
            sys.exit('cannot enter ' + name)
    s = socket.socket(socket.AF_PACKET, socket.SOCK_RAW)
    s.bind(('eth0', protocol))
    return s


def checksum(data):
    return struct.pack('!H', 0xffff - sum(struct.unpack(f'!{len(data) // 2}H', data)) % 0xffff)


def v4(n, flags, body, length=0):
    ip = struct.pack('!BBHHHBBH', 0x45, 0, length or 20 + len(body), n, flags, 64, 1, 0) + socket.inet_aton('10.1.0.2') + socket.inet_aton('10.2.0.2')
    return ETHERNET + b'\x08\x00' + ip[:10] + checksum(ip) + ip[12:] + body


def addresses(n):
    return b''.join(socket.inet_pton(socket.AF_INET6, a) for a in (f'fd01::{n + 2:x}', 'fd02::2'))


def v6(n, protocol, body):
    return ETHERNET + b'\x86\xdd' + struct.pack('!IHBB', 6 << 28, len(body), protocol, 64) + addresses(n) + body


def frames(n):
    data = (mark + bytes([n])) * 7
    echo = b'\x08\x00' + checksum(b'\x08\x00' + bytes(6) + data) + bytes(4) + data
    udp = struct.pack('!3H', 9000, 53, 64)
    udp += checksum(addresses(n) + struct.pack('!HH', 64, 17) + udp + data) + data
    part = lambda flags, body: v6(n, 44, struct.pack('!BBHI', 17, 0, flags, n) + body)
    return {
        'echo': [v4(n, 0, echo)], 'echo-parts': [v4(n, 0x2000, echo[:32]), v4(n, 4, echo[32:])], 'short-part': [v4(n, 0x2000, echo[:32], 24)],
        'udp6': [v6(n, 17, udp)], 'udp6-parts': [part(1, udp[:32]), part(32, udp[32:])], 'atomic': [part(0, udp)],
    }[kind]


ear, out, got = socket_in(receiver, 3), socket_in(sender, 0), collections.Counter()


def listen(seconds):
    end = time.monotonic() + seconds
    while select.select([ear], [], [], max(end - time.monotonic(), 0))[0]:
        _, found, after = ear.recv(2048).partition(mark)
        if found:
            got[after[0]] += 1


for n in range(count):
    for frame in frames(n):
        out.send(frame)
    listen(0.05)
listen(1)
print(sum(parts == len(frames(0)) for parts in got.values()))
