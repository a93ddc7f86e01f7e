#!/bin/bash
# The switch m is drained for 3 s, and the drain ends by itself. A service over m is then made, and carries traffic. Later m's agent is killed,
# and its bridge goes on forwarding. CONTROL=1: the drain is ended by undrain. Right: the packets go on arriving.
. "$(dirname "$0")/../lib.sh"
network "$WEST m,west,core $EAST" "w-m:1 m-e:1"; own_host w 10.1.0.2; host e 10.2.0.2; agents
ctl drain m --for 3s --force --key t/operators/oncall.key > drain.log 2>&1 || broken "$(cat drain.log)"
if control; then ctl undrain m --key t/operators/oncall.key > drain.log 2>&1 || broken "$(cat drain.log)"; fi
within 30 usable w m || broken "the drain did not end"
change --service "$PAY,to_port=host,to_mac=$MAC"; carried; sleep 3
end KILL agent-m; sleep 5
send h-w; ctl service status
shows ' m' gates w && shows ' m' gates e || broken "a gate has shut, as after a stall"
[ "$DELIVERED" -gt 0 ] || bug "the controllers stopped a working path for a drain that had ended"
right "the path outlived the agent"
