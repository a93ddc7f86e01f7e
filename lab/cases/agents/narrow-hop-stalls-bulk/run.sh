#!/bin/bash
# As fragmenting-path-stalls, but the hop with an MTU of 1,400 is in the middle, so neither end knows of it, and the switch gains
# 2,000 flows. UDP packets of 1,500 bytes pass in fragments, and TCP connects. The router's ICMP does not reach the switch.
# Then its neighbour b loses power. Right: within 30 s the link is down. CONTROL=1 lets the ICMP through.
. "$(dirname "$0")/../lib.sh"
toys; far
must ip netns add r; must ip netns add a
must ip link add name up0 type veth peer name up1 netns r
must ip -n r link add name down0 type veth peer name down1 netns a
ip address add 10.7.0.1/24 dev up0; ip link set up0 up; ip route add 10.8.0.0/24 via 10.7.0.2
ip -n r -batch - <<< $'address add 10.7.0.2/24 dev up1\naddress add 10.8.0.1/24 dev down0\nlink set up1 up\nlink set down0 up\nroute add default via 10.7.0.1 mtu lock 1400'
ip -n a -batch - <<< $'address add 10.8.0.2/24 dev down1\nlink set down1 up\nlink set lo up\nroute add default via 10.8.0.1'
must ip netns exec r sysctl -w net.ipv4.ip_forward=1; must ip netns exec a sysctl -w net.unix.max_dgram_qlen=512
[ -n "$CONTROL" ] || must ip netns exec a nft 'add table ip f; add chain ip f in { type filter hook input priority 0; }; add rule ip f in ip protocol icmp drop'
# A packet of 1,500 bytes that may be fragmented goes there and back.
python3 -c "
import socket; s = socket.socket(type=socket.SOCK_DGRAM); s.bind(('10.9.0.1', 9)); s.settimeout(10); s.sendto(*s.recvfrom(2000))" & PID[echo]=$!
sleep 1; must ip netns exec a python3 -c "
import socket; s = socket.socket(type=socket.SOCK_DGRAM); s.setsockopt(0, 10, 0); s.settimeout(3); s.sendto(bytes(1472), ('10.9.0.1', 9)); assert len(s.recv(2000)) == 1472"
wait ${PID[echo]}; unset 'PID[echo]'
cp t/trust a.trust; mkfifo a.in
nsenter --net=/run/netns/a ./toy a t/switches/a.key a.trust ${CABLES[a]} >> a.log 2>&1 & PID[a]=$!
on b; on c; settled 30 a b c || broken "the switches did not settle"; must up a 1; must saved a 5 set 0 1 7
tell a set 1 2000 7; sleep 1; crash b; sever a 1
down a 1 30 && right "the link is down"
cat a.status; grep -E 'problem|refused' a.log | tail -n 3; ctl route a b
bug "after 30 s a dark link is usable, and the view has $(ctl switch a --json | jq .switch.flow_count) of the switch's 2,001 flows"
