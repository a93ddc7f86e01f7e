#!/bin/bash
# The agent of e restarts in order. Meanwhile the circuit from x may have been switched to a listener and back, which no agent sees.
# CONTROL=1: the link loses its carrier instead.
# Right: the token from before admits nothing afterwards.
. "$(dirname "$0")/../lib.sh"; . "$LIB/forge.sh"
network "$WEST $FW x,west,edge $EAST" "w-fw:1 fw-e:1 x-e:1" "$POLICY" "$PAY"; hosts; agents; carried
within 10 learn_token || broken "e has no gate for x"
forgery_arrives || broken "the token is of no use"
if control; then at x ip link set dev e down; sleep 2; at x ip link set dev e up; else end TERM agent-e; fi
sleep 1; agents; sleep 10
! forgery_arrives || bug "a token that a listener may have seen still passes the firewall by"
right "the old token is void"
