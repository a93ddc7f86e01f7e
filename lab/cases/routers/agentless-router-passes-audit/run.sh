#!/bin/bash
# A router with no agent, x, is wired to w and e, and has the hosts of 10.4.0.0/16. e routes that prefix to x, so it is the east's.
# So does w, straight and with no firewall. CONTROL=1: w routes it through the firewall.
# Right: audit does not exit with 0 while the packets miss the firewall.
. "$(dirname "$0")/../lib.sh"
triangle; router x; host x 4
veth x to-w w to-x; veth x to-e e to-x
on x "address add 10.9.1.2/30 dev to-w" "address add 10.9.3.2/30 dev to-e" "route add 10.1.0.0/16 via 10.9.3.1"
on w "address add 10.9.1.1/30 dev to-x"; on e "address add 10.9.3.1/30 dev to-x" "route add 10.4.0.0/16 via 10.9.3.2"
as_for_e() { on "$1" "route add $(at "$1" ip route show 10.3.0.0/16 | sed 's/^10.3/10.4/')"; }
as_for_e fw; if control; then as_for_e w; else on w "route add 10.4.0.0/16 via 10.9.1.2"; fi
agents; send h-w h-x 10.4.0.7; [ "$DELIVERED" = 20 ] || broken "the packets are lost"
audit; [ "$PASSED,$AUDIT" != 0,0 ] || bug "every packet misses the firewall, and audit calls the network sound"
right "audit agrees with the packets"
