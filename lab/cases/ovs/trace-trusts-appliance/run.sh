#!/bin/bash
# The firewall's appliance has its ports lit, and passes nothing. CONTROL=1: it passes everything.
# Right: audit does not exit with 0 while the appliance swallows the service's packets.
. "$(dirname "$0")/../lib.sh"; . "$LIB/probe.sh"
network "$WEST $FW $EAST" "w-fw:1 fw-e:1" "$POLICY"; hosts; agents; appliance fw
at wall ip link add name wall up type bridge && at wall ip link set dev to master wall && at wall ip link set dev from master wall || broken "no Linux bridge"
sleep 2; agents; change --service "$PAY,from_port=host,to_port=host,to_mac=$MAC"; carried
control || at wall ip link set dev from nomaster
sleep 2; send h-w; ctl trace pay | tail -1; audit
[ "$DELIVERED,$AUDIT" != 0,0 ] || bug "no packet arrives, and audit calls the network sound"
right "audit claims no more than it knows"
