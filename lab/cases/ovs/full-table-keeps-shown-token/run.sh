#!/bin/bash
# The agent of e restarts while its tables are full, and they then get room. Meanwhile the circuit from x may have been switched to a listener and back.
# CONTROL=1: the tables have room throughout. Right: the token from before admits nothing afterwards.
. "$(dirname "$0")/../lib.sh"; . "$LIB/forge.sh"
network "$WEST $FW x,west,edge $EAST" "w-fw:1 fw-e:1 x-e:1" "$POLICY" "$PAY"; hosts; agents; carried
within 10 learn_token || broken "e has no gate for x"
forgery_arrives || broken "e does not know the forged header"
control || fill e
end TERM agent-e; sleep 1; agents; sleep 3
unfill e; sleep 10
! forgery_arrives || bug "a token that a listener may have seen still passes the firewall by"
right "the old token is void"
