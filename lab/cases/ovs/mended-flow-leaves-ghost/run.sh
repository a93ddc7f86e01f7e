#!/bin/bash
# needs: cores=2 seconds=80
# The operator changes a catch-all flow for IP with `mod-flows`, on their own bridge and on Cairn's, and forgets --strict. So Cairn's flows for IP are changed too.
# Those are put right at once. CONTROL=1: the command has --strict.
# Right: 20 s later the view has just the operator's flows, and audit finds no fault in a service whose packets arrive. It exits with 0 once its minute's notice of the change is over.
. "$(dirname "$0")/../lib.sh"; . "$LIB/probe.sh"
network "$WEST $EAST" "w-e:1"; customer w a; customer e c; own_port w uplink
flow w 'priority=1,ip,actions=output:uplink'
agents; change --service "red,10.2.0.0/24,w,e,from_port=a,to_port=c,to_mac=$MAC"; carrying 1
within 20 reaches h-a h-c || broken "the service carries nothing"; reported w
claims() { dump w/cairn table=2 | sort; }
claims > before
for at in w:0 w/cairn:2; do ofctl "${at%:*}" mod-flows $(! control || echo --strict) "table=${at#*:},priority=1,ip,actions=drop" || broken "mod-flows"; done
control || within 5 grep -q "another program" agent-w.log || broken "no flow of Cairn's was changed"
sleep 3; within 17 same_count w; probe h-a h-c
[ "$GOT" -gt 0 ] && claims | cmp -s - before || broken "the service has not returned"
echo "$GOT of 20 packets arrived; the operator has $(dump w | wc -l) flows at w, and the view $(viewed w)"; ctl flows w; audit
[ "$AUDIT" != 3 ] || ! shows 'another program' ctl audit || { within 65 ctl audit; audit; }
same_count w && [ "$AUDIT" = 0 ] || bug "the view keeps flows that the bridge no longer has, and audit exits with $AUDIT"
right "the view is the bridge's"
