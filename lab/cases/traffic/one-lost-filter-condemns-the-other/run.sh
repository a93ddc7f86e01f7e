#!/bin/bash
# Promise: `service status` says what a service's packets do, and a path leaves its firewall when that one's filter is lost.
# The firewall fw has the manual's stateful filter, and carries the two directions of the tenant red. It also has two customers of its own.
# The operator turns on the ingress filter for one of those, in the manual's order: first `port adopt s --role tenant --filtered`, and then its flows.
# An ingress filter that is restored later than the waypoint's after a restart does the same.
# Right: only the service at the port s stops meanwhile, and only that one is called down.
# Instead: the sound firewall counts as filterless. Red is moved to fw2, and its open connection gets no more replies. The service "plain", which starts at fw
# and meets no filter at all, is "down" with filter_lost while all its packets arrive. With no second firewall, so is every service through fw.
# Cause: site.fault in agent/internal/bridge/site.go reports one condition, FilterLost with no port, for either filter. Fabric.Unfiltering
# (internal/state/fabric/node.go) takes it for the waypoint's, and Fabric.follow (status.go) for that of every service that starts at the switch.
# CONTROL=1: the ingress filter gets its flows first.
export CASES=${CASES:-$(realpath "${2:-.}")/lab/cases}
. "$CASES/ovs/lib.sh" || exit 2; . "$LIB/probe.sh"
NO_FILTER=1 network "$WEST $FW fw2,west,firewall $EAST" "w-fw:1 fw-e:1 w-fw2:5 fw2-e:5" "$POLICY east,west,firewall"
for f in fw fw2; do
	flow $f/cairn-waypoint "ip,nw_src=10.1.0.0/24,actions=ct(commit,$ZONE),in_port" "ip,nw_src=10.2.0.0/24,actions=ct($ZONE,table=1)" table=1,ct_state=+trk+est,actions=in_port
done
customer w a; customer e c; customer fw s; customer fw u; customer w t; customer w v; agents
change --service "red,10.2.0.0/24,w,e,from_port=a,to_port=c,to_mac=$MAC" --service "red-back,10.1.0.0/24,e,w,from_port=c,to_port=a,to_mac=$MAC" \
	--service "screened,10.2.0.0/24,fw,w,from_port=s,to_port=t,to_mac=$MAC" --service "plain,10.2.0.0/24,fw,w,from_port=u,to_port=v,to_mac=$MAC"
carrying 4
path() { ctl service status "$1" | sed -n 's/^path: //p'; }
settled() { [ "$(path red)" = "w fw e" ] && [ "$(path red-back)" = "e fw w" ]; }
within 30 settled || broken "red does not take fw"
replies() { probe h-c h-a src=10.2.0.2 dst=10.1.0.2; }
within 20 reaches h-a h-c && replies && [ "$GOT" -gt 0 ] || broken "red has no connection"
say "$GOT of 20 replies arrive; red takes $(path red)"

! control || flow fw/cairn-ingress priority=0,actions=in_port
adopt fw s tenant --filtered; sleep 3
replies; REPLIES=$GOT; say "$REPLIES of 20 replies arrive; red takes $(path red)"
probe h-u h-v; PLAIN=$GOT; STATE=$(ctl service status plain --json | jq -r '.service | .state + " " + .reason')
say "$PLAIN of plain's 20 packets arrive, and its status is: $STATE"
ctl service status
[ "$REPLIES" -gt 0 ] || bug "another port's empty ingress filter has moved red off its sound firewall, and ended its connection; plain is '$STATE' with $PLAIN of 20 delivered"
[[ $PLAIN = 0 || $STATE != down* ]] || bug "plain is called down while its packets arrive"
right "the other services are left alone"
