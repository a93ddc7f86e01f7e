#!/bin/bash
# IPv6 is disabled on w's management port, which has only an IPv4 address and no route to any host. CONTROL=1: it is not.
# Right: audit still exits with 0, as every packet arrives through the firewall.
. "$(dirname "$0")/../lib.sh"
triangle; control || at w sysctl -qw net.ipv6.conf.office.disable_ipv6=1
agents; within 10 shows '20 delivered' send h-w h-e fd03::7 || broken "no packets arrive"
trace w fd03::7; audit
[ $AUDIT = 0 ] || bug "audit exits with $AUDIT on a sound network"
right "the network is called sound"
