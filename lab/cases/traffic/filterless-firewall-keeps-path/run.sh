#!/bin/bash
# Promise: when a firewall's filter is lost, "services move to another waypoint if there is one", in two commits.
# Two firewalls stand in a row, w - fw - fw2 - e. The service "through" goes from w to e, and "own" starts at fw itself. Both are filtered at fw.
# ovs-vswitchd restarts at fw, which empties its filter. It goes on forwarding, and fw2, which both services cross anyway, has a sound filter.
# Right: both are filtered at fw2 instead, and their packets arrive.
# Instead: both stay on fw, and are down for as long as its filter is lost.
# Cause: work.route in internal/controller/paths/routes.go can do without a waypoint only by banning the whole switch, also for transit, and falls back to the
# first route if none is left. work.fails there never counts a service's own ingress or egress, even if that is its waypoint.
# CONTROL=1: w also has a link to fw2, so that a way round fw exists, and "own" starts at w. The same restart then moves both.
export CASES=${CASES:-$(realpath "${2:-.}")/lab/cases}
. "$CASES/ovs/lib.sh" || exit 2; . "$LIB/probe.sh"
network "$WEST $FW fw2,west,firewall $EAST" "w-fw:1 fw-fw2:1 fw2-e:1 $(! control || echo w-fw2:9)" "$POLICY"
FIRST=fw; ! control || FIRST=w
customer w a; customer $FIRST b; customer e c; customer e d; agents
change --service "through,10.2.0.0/24,w,e,from_port=a,to_port=c,to_mac=$MAC" --service "own,10.2.0.0/24,$FIRST,e,from_port=b,to_port=d,to_mac=$MAC"; carrying 2
both() { reaches h-a h-c && reaches h-b h-d; }
within 20 both || broken "the services carry nothing"
filtered_at() { dump "$1/cairn" table=2 | grep -c pkt_mark; }
say "rules that use the filter: $(filtered_at fw) at fw, $(filtered_at fw2) at fw2"
[ "$(filtered_at fw)" -gt 0 ] || broken "fw is not the waypoint"
end TERM vswitchd-fw; vswitchd fw
for l in $LINKS; do within 40 usable "${l%-*}" "${l#*-}" || broken "the link $l did not return"; done
within 30 both
probe h-a h-c; THROUGH=$GOT; probe h-b h-d; OWN=$GOT
say "of 20 packets each, $THROUGH of through's and $OWN of own's arrive"; ctl service status | sed 1d
[ "$THROUGH" = 0 ] || [ "$OWN" = 0 ] || right "both have moved to fw2"
# The network can carry them: once the plan no longer calls fw a firewall, they cross it and are filtered at fw2.
change --switch fw,west,core; within 30 both || broken "even now they do not arrive"
bug "the services stayed on the filterless fw for 30 s, though fw2 on the same path could filter them"
