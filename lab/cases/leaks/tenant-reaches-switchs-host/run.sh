#!/bin/bash
# Promise (docs/installing/open-vswitch.md#your-own-traffic): "An adopted port is Cairn's alone, and drops whatever belongs to no service, ARP included."
# The switch uses the userspace datapath, which the manual advises for lines. Its tenant's port is set up as the manual says: `ip link set dev p up`, and `port adopt`.
# No service uses that port.
# Right: nothing that the customer sends gets anywhere.
# Instead: the switch's own Linux answers the customer's ARP for its management address, takes its IPv6 default route from the customer's router, and serves it over TCP at the port's link-local IPv6 address.
# So every daemon of the switch that listens on all addresses, such as sshd or the agent's metrics, is open to every customer.
# Cause: in user space Open vSwitch only taps a device, and the kernel still gets each frame. Switch.AdoptAll in agent/internal/layout/adopt.go does nothing
# about that, and neither the manual, the agent nor audit warns of it. The project's tests bring ports up with addrgenmode none, and so do not see it.
# CONTROL=1: a rule of nftables drops what the kernel gets from that device.
export CASES=${CASES:-$(realpath "${2:-.}")/lab/cases}
. "$CASES/ovs/lib.sh" || exit 2; . "$LIB/probe.sh"
network "$WEST $EAST" "w-e:1"
customer w a; customer e c
# The switch has a management address.
at w ip link set dev lo up; at w ip address add 192.0.2.1/32 dev lo
space h-p; veth w p h-p eth0; at h-p sh -c 'echo 1 > /proc/sys/net/ipv6/conf/all/forwarding'  # The customer has a router.
at w ip link set dev p up; at h-p ip link set dev eth0 up; at h-p ethtool -K eth0 tx off > /dev/null
admin w port adopt p --role tenant >> admin.log 2>&1 || broken "p was not adopted"
! control || at w nft 'table netdev adopted { chain p { type filter hook ingress device p priority 0; policy drop; }; }' || broken "no nft"
agents
change --service "red,10.2.0.0/24,w,e,from_port=a,from_vlan=7,to_port=c,to_mac=$MAC"; carrying 1
# This stands for any daemon of the switch that listens on all addresses.
nsenter --net=ns/w python3 -c '
import socket
s = socket.create_server(("::", 22), family=socket.AF_INET6)
while True: c, _ = s.accept(); c.send(b"a daemon of the switch"); c.close()' & PID[daemon]=$!
sleep 3
at h-p python3 - > seen.txt <<'END' || broken "the customer sent nothing"
import select, socket, struct, time
index = socket.if_nametoindex('eth0')
raw = socket.socket(socket.AF_PACKET, socket.SOCK_RAW); raw.bind(('eth0', 0x806)); mac = raw.getsockname()[4]
raw.send(b'\xff' * 6 + mac + bytes.fromhex('0806 0001080006040001') + mac + bytes(4) + bytes(6) + socket.inet_aton('192.0.2.1'))
if select.select([raw], [], [], 1)[0]: print('the switch has answered ARP for its management address')
icmp = socket.socket(socket.AF_INET6, socket.SOCK_RAW, socket.IPPROTO_ICMPV6)
icmp.setsockopt(socket.IPPROTO_IPV6, socket.IPV6_MULTICAST_HOPS, 255); icmp.setsockopt(socket.IPPROTO_IPV6, socket.IPV6_MULTICAST_LOOP, 0)
for _ in range(3):  # what any customer's router advertises
    icmp.sendto(struct.pack('!BBHBBHII', 134, 0, 0, 64, 0, 1800, 0, 0), ('ff02::1', 0, 0, index)); time.sleep(0.3)
icmp.sendto(struct.pack('!BBHI', 128, 0, 0, 1), ('ff02::1', 0, 0, index))
while select.select([icmp], [], [], 2)[0]:
    data, source = icmp.recvfrom(2000)
    if data[0] == 129:
        print('over TCP the customer has reached', socket.create_connection((source[0].split('%')[0] + '%eth0', 22), 3).recv(99).decode())
        break
END
at w ip -6 route | sed -n 's/^default/the switch now has the route: &/p' >> seen.txt
cat seen.txt; audit
[ ! -s seen.txt ] || bug "an adopted port with no service leads into the switch's own Linux"
right "the port drops all"
