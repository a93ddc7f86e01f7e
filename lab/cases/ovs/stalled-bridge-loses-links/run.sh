#!/bin/bash
# ovs-vswitchd of m stands still for 4 s, as it does for a huge bundle. No port loses its carrier. CONTROL=1: it does not.
# Right: its neighbours keep their gates open, so that packets pass as soon as it goes on.
. "$(dirname "$0")/../lib.sh"
network "$WEST $EAST m,west,core" "w-m:10 m-e:10" "" $PAY; hosts; agents; carried
control || kill -STOP "${PID[vswitchd-m]}"
sleep 4; shows ': m$' gates e || bug "e has shut its gate for m"
right "the gate stayed open"
