#!/bin/bash
# The service pay goes w - fw - e, and x has a link to e too. The agent of e dies, and x is then revoked. x sends with the token that it holds,
# and with pay's last header, whose tag it has learnt. CONTROL=1: the agent of e keeps running.
# Right: nothing that a revoked switch sends reaches e's hosts.
. "$(dirname "$0")/../lib.sh"; . "$LIB/forge.sh"
network "$WEST $FW x,west,edge $EAST" "w-fw:1 fw-e:1 x-e:1" "$POLICY" "$PAY"; hosts; agents; carried
within 10 learn_token || broken "e has no gate for x"
forgery_arrives || broken "the forgery is of no use"
control || end KILL agent-e
change --revoke x; sleep 10
header=$(last_header "$TOKEN"); send x:e "${header%????????}00000000"; [ "$DELIVERED" = 0 ] || broken "the token is enough, with no tag"
! forgery_arrives || bug "10 s after its revocation, x reaches e's host past the firewall"
right "the revoked switch is shut out"
