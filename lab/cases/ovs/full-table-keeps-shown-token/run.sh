#!/bin/bash
# The agent of e restarts while its table 0 is full, and the table then gets room. Meanwhile the circuit from x may have been switched to a listener and back.
# CONTROL=1: the table has room throughout. Right: the token from before admits nothing afterwards.
. "$(dirname "$0")/../lib.sh"; . "$LIB/forge.sh"
network "$WEST $FW x,west,edge $EAST" "w-fw:1 fw-e:1 x-e:1" "$POLICY" "$PAY"; hosts; agents; carried
within 10 learn_token || broken "e has no gate for x"
control || fill e
end TERM agent-e; sleep 1; agents; sleep 3
vsctl e clear Bridge br0 flow_tables; sleep 10
! forgery_arrives || bug "a token that a listener may have seen still passes the firewall by"
right "the old token is void"
