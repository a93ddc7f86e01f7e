"""drill.py NAMESPACES FROM:TO ...

Each 20 ms, sends from each FROM one UDP packet to port 443, which the firewalls pass, and one to port 9000, which they drop.
Prints a line LEAK for each packet that comes to another host than its TO, passes the firewalls to port 9000, or comes twice.
Keeps in the file "arrivals" the ms since each FROM's last packet arrived. Ends after 20 minutes.
"""
import ctypes, os, select, socket, struct, sys, time

folder, *pairs = sys.argv[1:]
pairs, mark = [p.split(':') for p in pairs], os.urandom(8)


def socket_in(name):
    with open(os.path.join(folder, name)) as space:
        if ctypes.CDLL(None).setns(space.fileno(), 0):
            sys.exit('cannot enter ' + name)
    s = socket.socket(socket.AF_PACKET, socket.SOCK_RAW)
    s.bind(('eth0', 3))
    return s


def frame(i, n, port):
    udp = struct.pack('!4H', 9000, port, 40, 0) + (mark + struct.pack('!BIH', i, n, port)).ljust(32, b'\0')
    ip = struct.pack('!BBHIBBH', 0x45, 0, 60, 0, 64, 17, 0) + socket.inet_aton('10.1.0.2') + socket.inet_aton('10.2.0.2')
    return bytes.fromhex('0600000000020600000000030800') + ip[:10] + struct.pack('!H', 0xffff - sum(struct.unpack('!10H', ip)) % 0xffff) + ip[12:] + udp


sockets = {name: socket_in(name) for name in {n for p in pairs for n in p}}
names, seen, last = {s: n for n, s in sockets.items()}, set(), [0] * len(pairs)
for n in range(60000):
    for i, (sender, _) in enumerate(pairs):
        for port in 443, 9000:
            try:
                sockets[sender].send(frame(i, n, port))
            except OSError:
                pass
    end = time.monotonic() + 0.02
    while ready := select.select(list(names), [], [], max(end - time.monotonic(), 0))[0]:
        for s in ready:
            data, source = s.recvfrom(2048)
            _, found, after = data.partition(mark)
            if found and source[2] != socket.PACKET_OUTGOING:
                packet = i, _, port = struct.unpack_from('!BIH', after)
                if names[s] != pairs[i][1] or port != 443 or packet in seen:
                    print('LEAK', pairs[i][0], names[s], packet, flush=True)
                seen.add(packet)
                last[i] = time.monotonic()
    if n % 5 == 0:
        with open('arrivals.new', 'w') as f:
            print(*(int((time.monotonic() - t) * 1000) for t in last), len(seen), (n + 1) * 2 * len(pairs), file=f)
        os.replace('arrivals.new', 'arrivals')
