#!/bin/bash
# Promise (docs/reference/bridges.md#a-lost-hand-over): a prefix is held only while none of the operator's flows "can send to to-cairn", and one with a group counts as if it could.
# The operator's bridge has a default route. Its flows for TCP and UDP from the host write a group into the action set, and the group hands over.
# Right: the service pay goes on carrying them through the firewall.
# Instead: the agent writes a hold, all of pay's packets are dropped, and pay is still counted as carrying. ACTION='write_actions(output:to-cairn)' does the same.
# Cause: isForControl in agent/internal/bridge/holds.go looks for the hand-over and for groups only among the actions that a flow applies.
# It takes a flow for one protocol that has them inside write_actions, or clone, for one like DHCP's.
# CONTROL=1: the flows apply the group at once.
. "$(dirname "$0")/../../ovs/lib.sh"; . "$LIB/probe.sh"
TWINS=1 network "$WEST $FW $EAST" "w-fw:1 fw-e:1 w-e:1" "$POLICY" "$PAY"; hosts; agents
flow w priority=1,ip,actions=output:e-twin; flow e "priority=1,ip,nw_dst=10.2.0.0/24,actions=output:host"
carried
ofctl w add-group group_id=1,type=indirect,bucket=output:to-cairn || broken "no group"
control && ACTION=group:1
for protocol in tcp udp; do flow w "priority=5,in_port=host,$protocol,actions=${ACTION:-write_actions(group:1)}"; done
carried; [ "$BYPASSED" = 0 ] || broken "the new flows do not hand over"
ovs-ofctl -O OpenFlow14 --strict del-flows "$(mgmt w)" priority=2,in_port=host,ip || broken "the old flow stays"
within 8 shows cookie=0xca13 dump w; sleep 2; send h-w; dump w; ctl service status pay | sed 1d
shows cookie=0xca13 dump w && [ "$DELIVERED" = 0 ] && bug "a hold drops all the packets of a service whose hand-over works"
[ "$DELIVERED" -gt 0 ] && [ "$BYPASSED" = 0 ] || broken "packets went astray"
right "the service carries"
