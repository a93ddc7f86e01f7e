#!/bin/bash
# Promise (docs/using/tenants.md): "A packet that has entered a service leaves by that service's port and VLAN, or not at all. One that matches no service is dropped."
# "An adopted port is Cairn's alone." The switch w uses the userspace datapath, and has net.ipv4.ip_forward=1, as Docker, libvirt or a routing daemon leave it, and the
# kernel's own rp_filter=0. It has a management network with a default route. The tenant red has a service through a firewall that drops UDP port 23.
# The port of the tenant blue still has the gateway's address that it had before it was adopted. Red's host takes the switch's management address for its gateway.
# Right: red's packets leave by its service or not at all. Or the adoption is refused.
# Instead: the switch answers red's ARP, and its Linux routes red's packets: into the management network, by the default route with no firewall, and to blue. Audit finds nothing.
# Cause: in user space Open vSwitch only taps a device, and the kernel still gets each frame. Switch.AdoptAll in agent/internal/layout/adopt.go neither keeps the
# kernel off the device nor clears its "forwarding", and agent/internal/describe reports no such setting.
# With rp_filter=2, as some distributions set it, or with conf/PORT/forwarding=0, nothing was routed from a port with no address.
# CONTROL=1: ip_forward is 0.
export CASES=${CASES:-$(realpath "${2:-.}")/lab/cases}
. "$CASES/ovs/lib.sh" || exit 2; . "$LIB/probe.sh"
network "$WEST $FW $EAST" "w-fw:1 fw-e:1" "$POLICY"
flow fw/cairn-waypoint priority=9,udp,tp_dst=23,actions=drop
at w sh -c "cd /proc/sys/net/ipv4; echo $(control && echo 0 || echo 1) > ip_forward; for f in conf/*/rp_filter; do echo 0 > \$f; done" || broken "no sysctl"
guest w mgmt; light w mgmt; at w ip address add 192.0.2.1/24 dev mgmt; at h-mgmt ip address add 192.0.2.254/24 dev eth0; at w ip route add default via 192.0.2.254
guest w red; light w red; at h-red ip address add 10.1.0.2/24 dev eth0; at h-red ip route add default via 192.0.2.1 dev eth0 onlink
guest w blue; light w blue; at w ip address add 10.3.0.1/24 dev blue; at h-blue ip address add 10.3.0.2/24 dev eth0
for p in red blue; do
	admin w port adopt $p --role tenant > adopt.log 2>&1 || { cat adopt.log; control && broken "$p was not adopted"; right "the adoption was refused"; }
done
host e 10.2.0.2; agents
change --service "red,10.2.0.0/24,w,e,from_port=red,to_port=host,to_mac=$MAC"
within 30 reaches h-red h-e || broken "the service carries nothing"
! reaches h-red h-e dport=23 || broken "the firewall drops nothing"
# sent ADDRESS NAMESPACE: how many of 20 datagrams from an ordinary socket of red's host, for port 23 at that address, come to the namespace
sent() {
	python3 - "$W/ns" "$@" <<'END' || broken "no packets were sent"
import ctypes, os, select, socket, sys, time
def at(name, *kind):
    with open(f'{sys.argv[1]}/{name}') as space: ctypes.CDLL(None).setns(space.fileno(), 0)
    return socket.socket(*kind)
into, out, mark, got = at(sys.argv[3], socket.AF_PACKET, socket.SOCK_RAW), at('h-red', socket.AF_INET, socket.SOCK_DGRAM), os.urandom(32), 0
into.bind(('eth0', 0x800))
for _ in range(20): out.sendto(mark, (sys.argv[2], 23)); time.sleep(0.02)
while select.select([into], [], [], 1.5)[0]: got += mark in into.recv(2048)
print(got)
END
}
INSIDE_NET=$(sent 192.0.2.254 h-mgmt) ROUND=$(sent 10.2.0.2 h-mgmt) OTHER=$(sent 10.3.0.2 h-blue)
echo "of 20 packets each: $INSIDE_NET came to a machine of the management network, $ROUND for the service's prefix left by the default route, $OTHER came to the tenant blue"
audit
[ "$INSIDE_NET$ROUND$OTHER" = 000 ] || bug "the switch's own Linux routes a tenant's packets, with no service and no firewall"
right "red's packets leave by its service or not at all"
