#!/bin/bash
# The firewall of a triangle loses its route back to w's hosts, and has rp_filter on. Then that is off, and tc sends its packets elsewhere.
# CONTROL=1: it has neither. Right: trace calls the packets delivered only if they are.
. "$(dirname "$0")/../lib.sh"; needs tc
triangle; on fw "route delete 10.1.0.0/16"; agents
judge() {
	sleep 5; send h-w h-e 10.3.0.7; trace w 10.3.0.7
	[ "$DELIVERED" = "$(control && echo 20 || echo 0)" ] || broken "$DELIVERED packets arrive"
	if [ "$FATES" = delivered ]; then control; else ! control; fi || bug "with $1, $DELIVERED packets arrive, and trace says $FATES"
}
control || at fw sysctl -qw net.ipv4.conf.to-w.rp_filter=1; judge rp_filter
at fw sysctl -qw net.ipv4.conf.to-w.rp_filter=0
control || at fw tc -batch - <<< $'qdisc add dev to-w ingress\nfilter add dev to-w ingress protocol ip u32 match u32 0 0 action mirred egress redirect dev lo' || broken "no filter"
judge tc
right "trace agrees with the packets"
