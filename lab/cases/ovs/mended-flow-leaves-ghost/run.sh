#!/bin/bash
# The operator changes a catch-all flow of their own for IP with `mod-flows`, and forgets --strict, so Cairn's flows for IP in table 0 are changed too.
# Those are put right at once. CONTROL=1: the command has --strict.
# Right: 20 s later the view has just the bridge's flows, and audit finds no fault in a service whose packets arrive.
. "$(dirname "$0")/../lib.sh"; . "$LIB/probe.sh"
network "$WEST $EAST" "w-e:1"; customer w a; customer e c
flow w 'priority=1,ip,actions=output:a'
agents; change --service "red,10.2.0.0/24,w,e,from_port=a,to_port=c,to_mac=$MAC"; carrying 1
within 20 reaches h-a h-c || broken "the service carries nothing"; reported w
ofctl w mod-flows $(! control || echo --strict) 'table=0,priority=1,ip,actions=drop' || broken "mod-flows"
sleep 3; within 17 same_count w; probe h-a h-c
[ "$GOT" -gt 0 ] || broken "the service has not returned"
echo "$GOT of 20 packets arrived; w has $(dump w | wc -l) flows, and the view $(viewed w)"; ctl flows w | grep 60600; audit
same_count w && [ "$AUDIT" = 0 ] || bug "the view keeps flows that the bridge no longer has, and audit exits with $AUDIT"
right "the view is the bridge's"
