#!/bin/bash
# needs: cores=3 seconds=150
# Promise (docs/using/filters.md): a filter passes a packet by sending it back, and "any other packet is dropped".
# On the kernel's datapath, the firewall e drops UDP to port 161, and passes the rest. The tenants red and blue cross it.
# Red sends one packet to that port whose IP length, 27, ends within its UDP header. Then each tenant sends ordinary packets to that port.
# Right: the firewall drops them, as it did before.
# Instead: they all arrive, and so do blue's.
# Cause: Linux reads the port beyond the IP length, and ovs-vswitchd does not. So the filter judges port 0, and its verdict is cached under
# the kernel's key, port 161, for every tenant. inspectFlows (internal/switches/pipeline/fragments.go) hands a filter a whole datagram that shows no port.
# CONTROL=1: that packet's length is 28.
. "$(dirname "$0")/../lib.sh"
network "$WEST e,east,firewall" "w-e:1" "$POLICY" "red,,10.2.0.0/24,w,e,a,,b,,$MAC, blue,,10.2.0.0/24,w,e,c,,d,,$MAC,"
flow e/cairn-waypoint priority=1,udp,tp_dst=161,actions=drop
customer w a; customer e b; customer w c; customer e d; started 2
within 30 reaches h-a h-b && within 30 reaches h-c h-d || broken "the services carry nothing"
not reaches h-a h-b dport=161 && not reaches h-c h-d dport=161 || broken "the filter does not work"
cached() { appctl e dpctl/dump-flows | grep 'udp(dst='; }
cached || broken "the cache shows no verdict"; within 40 not cached || broken "the cache keeps an idle entry"
length=27; ! control || length=28
python3 "$CASES/kernel/short.py" "$W/ns" h-a 161 $length || broken "no packet was sent"
probe h-a h-b dport=161; red=$GOT; probe h-c h-d dport=161; blue=$GOT; cached
[ $((red + blue)) = 0 ] || bug "after one short packet of red's, the firewall passes $red of red's 20 forbidden packets, and $blue of blue's"
right "the firewall drops them still"
