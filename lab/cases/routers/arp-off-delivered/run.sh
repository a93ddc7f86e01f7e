#!/bin/bash
# The firewall of a triangle gets "arp off" on its port to e, so it sends frames to its own MAC address. CONTROL=1: it does not.
# Right: trace calls the packets delivered, and audit the network sound, only if the packets arrive.
. "$(dirname "$0")/../lib.sh"
triangle; agents; within 10 shows '20 delivered' send h-w h-e 10.3.0.7 || broken "no packets arrive"
control || on fw "link set dev to-e arp off"
sleep 3; send h-w h-e 10.3.0.7; sleep 5; send h-w h-e 10.3.0.7; at fw ip neigh show nud all dev to-e | grep fe80::3; trace w 10.3.0.7; audit
[ "$DELIVERED" = "$(control && echo 20 || echo 0)" ] || broken "$DELIVERED packets arrive"
control || { [ "$FATES" != delivered ] && [ $AUDIT != 0 ]; } || bug "no packet arrives, while trace says $FATES, and audit exits with $AUDIT"
right "trace agrees with the packets"
