#!/bin/bash
# The firewall of a triangle has IPv4 forwarding turned off, so it drops all that crosses it. CONTROL=1 leaves it on.
# Right: trace does not call such packets delivered.
. "$(dirname "$0")/../lib.sh"
triangle; control || at fw sysctl -qw net.ipv4.ip_forward=0
agents; send h-w h-e 10.3.0.7; trace w 10.3.0.7
[ "$DELIVERED" = "$(control && echo 20 || echo 0)" ] || broken "$DELIVERED packets arrive"
control || [ "$FATES" != delivered ] || bug "every packet is lost, and trace says delivered"
right "trace agrees with the packets"
