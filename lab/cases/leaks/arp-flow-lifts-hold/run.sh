#!/bin/bash
# Promise (docs/reference/bridges.md#a-lost-hand-over): the agent drops a firewalled service's prefix while one of the operator's flows routes it,
# and "none of your flows for any part of the prefix can send to to-cairn".
# The service pay starts at w's hand-over, and goes through the firewall. The operator's bridge has a default route, over the twin of a direct link to e,
# and switches ARP by NORMAL. Then the flow to the hand-over is deleted.
# Right: pay's packets are dropped.
# Instead: 20 of 20 go round the firewall. So they do if the other flow floods ARP, or sends LLDP to a controller.
# Cause: destinations.add in agent/internal/bridge/holds.go takes a flow with no prefix for one that matches every IP packet, though it names another Ethernet type.
# CONTROL=1: there is no flow for ARP.
. "$(dirname "$0")/../../ovs/lib.sh"; . "$LIB/probe.sh"
TWINS=1 network "$WEST $FW $EAST" "w-fw:1 fw-e:1 w-e:1" "$POLICY" "$PAY"; hosts; agents
flow w priority=1,ip,actions=output:e-twin; flow e "priority=1,ip,nw_dst=10.2.0.0/24,actions=output:host"
control || flow w priority=1,arp,actions=normal
carried; [ "$BYPASSED" = 0 ] || broken "the service misses the firewall"
ofctl w del-flows in_port=host; reported w
within 10 shows cookie=0xca13 dump w; sleep 2; send h-w
[ "$BYPASSED" = 0 ] || bug "beside a flow for ARP nothing is held, and $BYPASSED of 20 packets went round the firewall"
right "no packet went round the firewall"
