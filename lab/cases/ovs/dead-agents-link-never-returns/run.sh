#!/bin/bash
# The service pay goes w - e. The agent of e dies, and the link then loses its carrier for a second. CONTROL=1: it keeps its carrier.
# Right: the path works again once its link has returned.
. "$(dirname "$0")/../lib.sh"
network "$WEST $EAST" "w-e:1" "" "$PAY"; hosts; agents; carried
end KILL agent-e; sleep 3; arrives || broken "the agent's death alone stops the packets"
control || { at w ip link set dev e down; sleep 1; at w ip link set dev e up; }
within 15 arrives; send h-w; gates w; gates e
[ "$DELIVERED" = 20 ] || bug "15 s after the link returned, pay carries nothing"
right "the path works again"
