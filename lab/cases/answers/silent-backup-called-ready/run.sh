#!/bin/bash
# Promise (docs/using/services.md#status): "protected" means that "every link of its path has a backup ready".
# The service pay takes the link w - e, whose backup goes by a and b. The agents of a and b are killed, and the link between them is then cut.
# Right: once both have been silent for over 90 s, the status no longer says "protected". A path over such a link is then called down.
# Instead: it says so for good. A cut of w - e then loses every packet.
# Cause: internal/query/census asks for witnesses only of the hops that packets take now, so an unused backup counts as ready across a link between two absent switches.
# CONTROL=1: only the agent of a is killed.
# needs: seconds=150
export CASES=${CASES:-$(realpath "${2:-.}")/lab/cases}
. "$CASES/ovs/lib.sh" || exit 2
network "$WEST a,west,core b,west,core $EAST" "w-e:1 w-a:5 a-b:5 b-e:5"; hosts; agents; change --service "$PAY,$ENDS"; carried
within 20 shows ' protected ' ctl service status pay || broken "the service has no backup"
if control; then end KILL agent-a; else { kill -9 "${PID[agent-a]}" "${PID[agent-b]}"; end KILL agent-a agent-b; } 2> /dev/null; fi
sleep 2; at a ip link set dev b down
within 115 not shows ' protected ' ctl service status pay
ctl service status pay | tee status.txt; grep -q '^pay ' status.txt || broken "no status"; ctl switch a | head -4
grep -q ' protected ' status.txt || right "the status does not call the service protected"
at w ip link set dev e down; sleep 1; send h-w
[ "$DELIVERED" = 0 ] || broken "the backup works"
bug "115 s after its backup was cut the service is called protected, and one cut loses all its packets"
