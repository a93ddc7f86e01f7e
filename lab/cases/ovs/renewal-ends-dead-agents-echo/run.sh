#!/bin/bash
# The service pay goes w - e. While e's agent is down, w's is restarted, and later dies. Then e's agent comes back. No cable or bridge fails.
# CONTROL=1: w's agent dies with no restart before. Right: w's bridge goes on forwarding.
. "$(dirname "$0")/../lib.sh"
network "$WEST $EAST" "w-e:1" "" "$PAY"; hosts; agents; carried
end KILL agent-e; sleep 2
control || { end TERM agent-w; agent w; }
sleep 4; end KILL agent-w; sleep 1
arrives || broken "the packets stop before e's agent returns"
agent e; sleep 15; send h-w; gates w; gates e
[ "$DELIVERED" = 20 ] || bug "the return of e's agent has stopped pay, though both bridges and the cable are sound"
right "the bridge goes on forwarding"
