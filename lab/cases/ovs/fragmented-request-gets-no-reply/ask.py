"""ask.py NAMESPACES BYTES

h-w sends ten UDP requests of that size to h-e, each from a new port, and h-e gives each a short reply.
Prints how many requests and how many replies arrived, and the requests' source addresses.
"""
import ctypes, os, socket, sys

folder, size = sys.argv[1], int(sys.argv[2])


def socket_in(name):
    with open(os.path.join(folder, name)) as space:
        if ctypes.CDLL(None).setns(space.fileno(), 0):
            sys.exit('cannot enter ' + name)
    s = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    s.setsockopt(socket.SOL_SOCKET, 11, 1)  # SO_NO_CHECK, since a veth leaves checksums unfinished.
    s.settimeout(0.4)
    return s


server = socket_in('h-e')
server.bind(('', 9001))
requests, replies, sources = 0, 0, set()
for _ in range(10):
    client = socket_in('h-w')
    client.sendto(b'x' * size, ('10.2.0.2', 9001))
    try:
        _, source = server.recvfrom(65536)
        requests += 1
        sources.add(source[0])
        server.sendto(b'yes', source)
        client.recv(100)
        replies += 1
    except TimeoutError:
        pass
print(requests, replies, *sorted(sources))
