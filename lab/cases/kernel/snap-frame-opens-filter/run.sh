#!/bin/bash
# needs: cores=3 seconds=150
# Promise (docs/using/filters.md): a filter passes a packet by sending it back, and "any other packet is dropped".
# On the kernel's datapath, the firewall e drops UDP to port 9001, and passes the rest. Red's line and blue's IP service cross it.
# Red sends one frame of 802.2 whose SNAP header names IPv4, and has the control byte 0. Then each tenant sends ordinary packets to that port.
# Right: the firewall drops them, as it did before.
# Instead: they all arrive, and so do blue's.
# Cause: Linux takes that frame for IPv4, and ovs-vswitchd, which checks the control byte, for one with no type. So the filter's verdict on that is cached
# under the kernel's key, for all of IPv4 and every tenant. The guards in internal/switches/pipeline/misread.go are only for what ovs-vswitchd takes for IP.
# CONTROL=1: the control byte is 3.
. "$(dirname "$0")/../lib.sh"
network "$WEST e,east,firewall" "w-e:1" "$POLICY" "red,e-line,,w,e,a,,b,,, blue,,10.2.0.0/24,w,e,c,,d,,$MAC,"
flow e/cairn-waypoint priority=1,udp,tp_dst=9001,actions=drop
customer w a; customer e b; customer w c; customer e d; started 2
within 30 reaches h-a h-b && within 30 reaches h-c h-d || broken "the services carry nothing"
not reaches h-a h-b dport=9001 && not reaches h-c h-d dport=9001 || broken "the filter does not work"
cached() { appctl e dpctl/dump-flows | grep 'eth_type(0x0800)'; }
cached > /dev/null || broken "the cache shows no verdict"; within 40 not cached || broken "the cache keeps an idle entry"
byte=0; ! control || byte=3
python3 "$CASES/kernel/snap.py" "$W/ns" h-a $byte || broken "no frame was sent"
probe h-a h-b dport=9001; red=$GOT; probe h-c h-d dport=9001; blue=$GOT; cached
echo "blue's next 15 s (sent, lost, gaps, longest): $(python3 "$LIB/stream.py" "$W/ns" h-c h-d 15 10 2> /dev/null)"
[ $((red + blue)) = 0 ] || bug "after one frame of red's, the firewall passes $red of red's 20 forbidden packets, and $blue of blue's"
right "the firewall drops them still"
