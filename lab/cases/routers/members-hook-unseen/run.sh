#!/bin/bash
# w's packets go by m and fw to e. m's port to fw is a Linux bridge with one member. A filter in the member's clsact sends IPv4 packets straight to e.
# CONTROL=1: the same filter is on the bridge itself. Right: audit does not call the network sound, nor trace the packets filtered.
. "$(dirname "$0")/../lib.sh"; needs tc
network "w,west,edge m,west,core fw,west,firewall e,east,edge" "w-m m-fw fw-e m-e" west,east,firewall; host w 1; host e 3
on m "link set dev to-fw down" "link set dev to-fw name wire" "link add to-fw up type bridge group_fwd_mask 0x4000" "link set dev wire master to-fw up"
on e "link set dev to-m address $(at fw ip -j link show to-m | jq -r '.[0].address')"
hop() { on $1 "address add fe80::1/64 dev to-$2" "route add "{10.3.0.0/16,fd03::/64}" via inet6 fe80::2 dev to-$2"
	on $2 "address add fe80::2/64 dev to-$1" "route add "{10.1.0.0/16,fd01::/64}" via inet6 fe80::1 dev to-$1"; }
hop w m; hop m fw; hop fw e; on m "address add fe80::1/64 dev to-e"; on e "address add fe80::2/64 dev to-m"
agents; within 10 shows '20 delivered' send h-w h-e 10.3.0.7; send h-w h-e 10.3.0.7; [ $PASSED -ge 20 ] || broken "the packets do not pass fw"
audit; control && dev=to-fw || dev=wire
at m tc -batch - <<< "qdisc add dev $dev clsact"$'\n'"filter add dev $dev egress protocol ip u32 match u32 0 0 action mirred egress redirect dev to-e" || broken "no filter"
sleep 5; send h-w h-e 10.3.0.7; [ "$DELIVERED" = 20 ] && [ $PASSED -lt 20 ] || broken "the packets do not go round fw"
trace w 10.3.0.7; audit
[ "$AUDIT" != 0 ] && [ "$FATES" != delivered ] || bug "20 packets go round fw, while trace says $FATES by $PATHS, and audit exits with $AUDIT"
right "the hook is doubted"
