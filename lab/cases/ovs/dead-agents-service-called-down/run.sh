#!/bin/bash
# The agent of the service's first switch is killed, and its bridge goes on forwarding. CONTROL=1: it keeps running.
# Right: the status counts the service as carrying, as its packets arrive.
. "$(dirname "$0")/../lib.sh"
network "$WEST $FW $EAST" "w-fw:1 fw-e:1" "$POLICY" "$PAY"; hosts; agents; carried
control || end KILL agent-w
sleep 10; send h-w; ctl service status
[ "$DELIVERED" = 20 ] || broken "$DELIVERED of 20 packets arrive"
ctl service status --json | jq -e '.carrying == 1' > /dev/null || bug "the service carries, and its status says that it is down"
control || ctl service status pay --json | jq -e '.service.reason == "no_agent"' > /dev/null || bug "its status does not tell of the dead agent"
right "the status agrees with the packets"
