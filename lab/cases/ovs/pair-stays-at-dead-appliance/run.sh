#!/bin/bash
# The diverse pair main and spare has two firewalls. The last port of spare is not on the bridge yet, so only main carries, through fw. Then the appliance of fw
# loses its power. CONTROL=1: the two services are no pair.
# Right: main moves to fw2, which is well and unused.
. "$(dirname "$0")/../lib.sh"; . "$LIB/probe.sh"
network "$WEST $FW fw2,west,firewall $EAST" "w-fw:1 fw-e:1 w-fw2:2 fw2-e:2" "$POLICY"; hosts
agents; appliance fw
at wall ip link add name wall up type bridge && at wall ip link set dev to master wall && at wall ip link set dev from master wall || broken "no Linux bridge"
sleep 2; agents
pair() { control || echo ",diverse_from=$1"; }
change --service "main,10.2.0.0/24,w,e,from_port=host,to_port=host,to_mac=$MAC$(pair spare)" --service "spare,10.3.0.0/24,w,e,from_port=host,to_port=later,to_mac=$MAC$(pair main)"
crosses() { arrives && [ "$BYPASSED" = 0 ]; }
within 30 crosses || broken "main does not cross fw"
for p in to from; do at wall ip link set dev $p down; done
sleep 2; within 25 arrives; send h-w; ctl service status
[ "$DELIVERED" -gt 0 ] || bug "main is still sent to the dead appliance, to leave room for a partner that cannot use it"
right "main carries its packets"
