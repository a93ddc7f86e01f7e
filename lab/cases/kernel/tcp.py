"""tcp.py NAMESPACES FROM TO ADDRESS [BYTES [SECONDS]]

Sends BYTES (1,000,000) by TCP from the namespace FROM to ADDRESS in TO, for at most SECONDS (15).
Prints the bytes that came unchanged, the segments that were sent again, and the time in ms.
"""
import ctypes, os, socket, struct, sys, threading, time

folder, sender, receiver, address, *rest = sys.argv[1:]
data, limit = os.urandom(int(rest[0]) if rest else 10**6), float(rest[1]) if rest[1:] else 15


def socket_in(name):
    with open(os.path.join(folder, name)) as space:
        if ctypes.CDLL(None).setns(space.fileno(), 0):
            sys.exit('cannot enter ' + name)
    s = socket.socket(socket.AF_INET6 if ':' in address else socket.AF_INET)
    s.settimeout(limit)
    return s


listener, out, got, start = socket_in(receiver), socket_in(sender), bytearray(), time.monotonic()
listener.bind((address, 0))
listener.listen()
try:
    out.connect(listener.getsockname())
    into, _ = listener.accept()
    threading.excepthook = lambda _: None
    threading.Thread(target=out.sendall, args=(data,), daemon=True).start()
    while len(got) < len(data):
        into.settimeout(max(start + limit - time.monotonic(), 0.001))
        got += into.recv(1 << 20)
except OSError:
    pass
again, = struct.unpack_from('I', out.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 104), 100)
print(len(got) if data.startswith(got) else 0, again, int((time.monotonic() - start) * 1000), flush=True)
out.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack('ii', 1, 0))
os._exit(0)
