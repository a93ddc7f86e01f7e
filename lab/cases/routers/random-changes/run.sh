#!/bin/bash
# Three routers and a bridge, b, get one or two changes at a time, drawn by $SEED, in $ROUNDS rounds. Real packets then go from w's host to e's, by IPv4 and IPv6, and to b's.
# Right: once the agents have had 8 s, trace does not say just "delivered" of lost packets, and audit does not exit with 0 while some miss the firewall.
# When the changes are undone, both say "sound" again. Control: nothing is changed.
. "$(dirname "$0")/../lib.sh"
network "w,west,edge fw,west,firewall e,east,edge b,east,edge" "w-fw fw-e w-e e-b" west,east,firewall
host w 1; host e 3; space h-b; veth b hosts h-b eth0; space lan
on lan "link add hub up type bridge group_fwd_mask 0x4000"; on w "link del to-fw"
veth lan of-w w to-fw; veth lan of-fw fw to-w; veth lan of-e e lan; on lan "link set of-"{w,fw,e}" master hub"
THIRD=06:00:00:00:00:03 TO_FW="via 10.0.0.2" TO_E="via inet6 fe80::3 dev to-e"
on w "address add 10.0.0.1/29 dev to-fw" "route add 10.0.0.0/13 $TO_FW" "route add fd03::/48 via fe80::2 dev to-fw"
on fw "address add "{10.0.0.2/29,fe80::2/64}" dev to-w" "route add "{10.3.0.0/16,10.4.0.0/16,fd03::/64}" $TO_E" "route add blackhole "{default,::/0}
on e "link set lan address $THIRD" "address add fe80::3/64 dev to-"{w,fw} "address add 10.4.0.1/16 dev to-b" "route add blackhole "{default,::/0}
on h-b "link set eth0 address 06:00:00:00:00:07" "address add 10.4.0.7/16 dev eth0" "route add default via 10.4.0.1"
on e "neighbour add 10.4.0.7 lladdr 06:00:00:00:00:07 dev to-b"
bridge b to-e hosts; ovs-ofctl add-flow br0 priority=1,in_port=to-e,ip,nw_dst=10.4.0.0/16,actions=output:hosts
SETTINGS="socket = 'ovs/br0.mgmt'\nreport_only = true" agent b; SETTINGS="driver = 'linux'\ninterfaces = ['to-*']" agents

DO=() UNDO=()
may() { DO+=("$1"); UNDO+=("$2"); }
may_add() { may "on $1 '$2 add $3'" "on $1 '$2 del $3'"; }
may_turn_off() { may "at $1 sysctl -qw net.$2=0" "at $1 sysctl -qw net.$2=1"; }
may_add w route "10.3.0.0/24 $TO_E"
may_add w route "10.4.0.0/24 via 10.0.0.5"
may_add w route "fd03::/64 from fd01::/64 $TO_E"
may_add w route "prohibit fd03::/56 from fd01::/48"
may_add fw route "10.3.0.0/25 dev lo"
may_add fw route "blackhole fd03::/80"
may_add e rule "iif to-fw to 10.4.0.0/16 unreachable"
may "on w 'route add fd03::/72 $TO_E metric 2000' 'route add fd03::/72 via fe80::2 dev to-fw expires 1'" "at w ip -6 route flush fd03::/72"
may "on e 'address add 10.0.0.3/29 dev lan'; on w 'route add 10.3.0.0/26 via 10.0.0.3'" "on w 'route del 10.3.0.0/26'; on e 'address del 10.0.0.3/29 dev lan'"
may "on w 'neighbour replace 10.0.0.2 dev to-fw lladdr $THIRD'" "on w 'neighbour del 10.0.0.2 dev to-fw'"
may "on fw 'address del fe80::2/64 dev to-w'; at w ip -6 neighbour flush dev to-fw" "on fw 'address add fe80::2/64 dev to-w'"
may "on h-e 'link set eth0 down'" "on h-e 'link set eth0 up' 'address replace fd03::7/64 dev eth0' 'route replace default via 10.3.0.1'"
may "on h-b 'link set eth0 down'" "on h-b 'link set eth0 up' 'route replace default via 10.4.0.1'"
may_turn_off w ipv4.conf.hosts.forwarding
may_turn_off e ipv4.conf.to-fw.forwarding
may_turn_off fw ipv6.conf.all.forwarding
may "ovs-ofctl mod-port br0 hosts no-forward" "ovs-ofctl mod-port br0 hosts forward"
may "vsctl set Port hosts protected=true -- set Port to-e protected=true" "vsctl set Port hosts protected=false"
may "ovs-ofctl add-flow br0 'priority=2,in_port=to-e,ip,actions=ct(table=5)'" "ovs-ofctl del-flows --strict br0 priority=2,in_port=to-e,ip"

TARGETS="h-e,10.3.0.7 h-e,fd03::7 h-b,10.4.0.7"
export UNCHECKED=1
called_delivered() { trace w "$1" --in-port hosts; [ "$FATES" = delivered ]; }
called_sound() { audit; [ "$AUDIT" = 0 ]; }
sound() {
	for t in $TARGETS; do send h-w ${t/,/ }; [ "$DELIVERED" = 20 ] && called_delivered "${t#*,}" || return; done
	called_sound
}
RANDOM=${SEED:-1} lost=0 strayed=0
for ((round = 0; round < ${ROUNDS:-10}; round++)); do
	within 30 sound || { sound; bug "with no change in force, the network is not called sound, or is not"; }
	control && right "the network is sound"
	first=$((RANDOM % ${#DO[@]})) second=$((RANDOM % ${#DO[@]}))
	[ $first != $second ] || second=
	for i in $first $second; do say "${DO[i]}"; eval "${DO[i]}"; done
	sleep 1.2
	for t in $TARGETS; do
		send h-w ${t/,/ }
		if [ "$DELIVERED" = 0 ]; then
			lost=$((lost + 1)); within 8 not called_delivered "${t#*,}" || bug "every packet for ${t#*,} is lost, and trace says delivered"
		elif [ "$PASSED" -lt "$DELIVERED" ]; then
			strayed=$((strayed + 1)); within 8 not called_sound || bug "packets for ${t#*,} miss the firewall, and audit exits with 0"
		fi
	done
	for i in $second $first; do eval "${UNDO[i]}"; done
done
right "trace and audit agreed with the packets, which were lost $lost times and missed the firewall $strayed times"
