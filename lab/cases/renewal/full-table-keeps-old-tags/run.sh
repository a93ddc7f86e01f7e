#!/bin/bash
# Promise (docs/reference/paths.md): when a key is removed, "every path is replaced at its re-optimization, with new tags". In a full table the agent
# "still replaces and removes rules" (docs/reference/bridges.md).
# The service pay goes w - fw - e, and x has a link to e. The firewall has room for no more rules. A reader's key is removed.
# 15 s later x puts frames on its link, with its own token and the tag that pay had before.
# Right: none comes to pay's host, or the status says what is wrong.
# Instead: 20 of 20 do, past the firewall, for as long as the table is full, and the status names no fault.
# Cause: the new chain must fit beside the old one, since work.lay (internal/controller/paths/visit.go) makes room only for a service that is down.
# CONTROL=1: the table has no limit.
. "$(dirname "$0")/../lib.sh"
network "$WEST $FW x,west,edge $EAST" "w-fw:1 fw-e:1 x-e:1" "$POLICY"; hosts; agents; visitor
change --service "$PAY,$ENDS"; carried; sleep 6; header_works; OLD=$(last_header)
control || limit fw/cairn 4
change --remove-key $VISITOR; sleep 15; carried
TOKEN=$(token e x); [ -n "$TOKEN" ] || broken "e has no gate for x"
send x:e "${OLD:0:12}${TOKEN//:/}${OLD:24}"
{ ctl service status; echo "exit status $?"; ctl service status pay; ctl status; } 2>&1 | tee status.txt
[ "$DELIVERED" != 0 ] || right "the old tag is gone"
! grep -qiE 'no room|tag' status.txt || right "the status says why the old tag stays"
bug "15 s after the key's removal, the old tag takes $DELIVERED of 20 packets from x to pay's host, and the status names no fault"
