#!/bin/bash
# w shapes its port to the firewall with htb. A filter of that qdisc sends IPv4 packets straight to e, whose port has the firewall's MAC address.
# CONTROL=1: the same filter is under clsact. Right: audit does not call the network sound, nor trace the packets filtered.
. "$(dirname "$0")/../lib.sh"; needs tc
triangle; on e "link set dev to-w address $(at fw ip -j link show to-w | jq -r '.[0].address')"
agents; within 10 shows '20 delivered' send h-w h-e 10.3.0.7; send h-w h-e 10.3.0.7; [ $PASSED -ge 20 ] || broken "the packets do not pass fw"
audit; [ $AUDIT = 0 ] || broken "the network is not sound"
control && qdisc=clsact parent=egress || qdisc='root handle 1: htb' parent='parent 1:'
at w tc -batch - <<< "qdisc add dev to-fw $qdisc"$'\n'"filter add dev to-fw $parent protocol ip u32 match u32 0 0 action mirred egress redirect dev to-e" || broken "no filter"
sleep 5; send h-w h-e 10.3.0.7; [ "$DELIVERED" = 20 ] && [ $PASSED -lt 20 ] || broken "the packets do not go round fw"
trace w 10.3.0.7; audit
[ "$AUDIT" != 0 ] && [ "$FATES" != delivered ] || bug "20 packets go round fw, while trace says $FATES by $PATHS, and audit exits with $AUDIT"
right "the filter is doubted"
