#!/bin/bash
# Promise (docs/installing/open-vswitch.md#your-own-traffic): a link's twin is for "every frame but Cairn's own", "so your flows go on working".
# Open vSwitch runs in user space with other_config:userspace-tso-enable, so hosts leave the cutting of TCP to their cards. Two of the operator's hosts talk over a link's twins.
# Right: 5 MB of TCP arrive with next to no segment sent again, as they do when the link is not adopted.
# Instead: every packet that is still to be cut is dropped, and the transfer lives on its retransmissions.
# Cause: Link.flows in internal/switches/pipeline/ports.go measures a twin's frames against the link's MTU, and check_pkt_larger takes such a packet at its whole size.
# site.mtu in agent/internal/bridge leaves the measure out only on the kernel's datapath.
# CONTROL=1: the link is a port of the operator's bridges.
. "$(dirname "$0")/../../ovs/lib.sh"; . "$LIB/probe.sh"
vswitchd() {
	vsctl "$1" --no-wait set Open_vSwitch . other_config:userspace-tso-enable=true
	daemon vswitchd "$1" ovs-vswitchd --disable-system; vsctl "$1" set Bridge br0 "external_ids:process=$!"
}
TWINS=1 network "$WEST $EAST" "w-e:1"; own_port w p; own_port e q; agents
if control; then veth w own e own; plug w own; plug e own; near=own far=own; else near=e-twin far=w-twin; fi
flow w in_port=p,actions=output:$near in_port=$near,actions=output:p; flow e in_port=q,actions=output:$far in_port=$far,actions=output:q
at h-p ip address add 10.2.0.1/24 dev eth0; at h-q ip address add 10.2.0.2/24 dev eth0
within 20 reaches h-p h-q || broken "the link carries nothing"
read -r got again < <(python3 - <<'END'
import ctypes, socket, struct, threading, time

def tcp(space):
    with open('ns/' + space) as f:
        ctypes.CDLL(None).setns(f.fileno(), 0)
    return socket.socket()

server, client, got = tcp('h-q'), tcp('h-p'), 0
server.bind(('10.2.0.2', 9000)); server.listen()
client.settimeout(20); client.connect(('10.2.0.2', 9000))
threading.Thread(target=lambda: [(client.sendall(bytes(50_000)), time.sleep(0.02)) for _ in range(100)], daemon=True).start()
far, end = server.accept()[0], time.monotonic() + 15
far.settimeout(1)
while got < 5_000_000 and time.monotonic() < end:
    try:
        got += len(far.recv(1 << 20))
    except TimeoutError:
        pass
print(got, struct.unpack_from('I', client.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 104), 100)[0])
END
) || broken "no connection"
[ "$got" = 5000000 ] && [ "$again" -lt 200 ] || bug "$got of 5000000 bytes arrived in 15 s, and $again segments were sent again"
right "all arrived, and $again segments were sent again"
