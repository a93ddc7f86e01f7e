#!/bin/bash
# Two firewalls lie on two ways of one cost, and each has the manual's stateful filter. A tenant has a service each way. CONTROL=1: one way costs more.
# Right: the answers to the tenant's packets arrive.
. "$(dirname "$0")/../lib.sh"; . "$LIB/probe.sh"
control && cost=2 || cost=1
network "$WEST a1,west,core a2,west,core f1,west,firewall f2,west,firewall b1,east,core b2,east,core $EAST" \
	"w-a1:1 a1-f2:1 f2-b2:1 b2-e:1 w-a2:$cost a2-f1:1 f1-b1:1 b1-e:1" "$POLICY east,west,firewall"; hosts; agents
for f in f1 f2; do
	printf '%s\n' "ip,nw_src=10.1.0.0/24,actions=ct(commit,$ZONE),in_port" "ip,nw_src=10.2.0.0/24,actions=ct($ZONE,table=1)" table=1,ct_state=+trk+est,actions=in_port |
		ofctl $f/cairn-waypoint replace-flows --bundle - || broken "$f has no filter"
done
change --service "pay,10.2.0.0/24,w,e,$ENDS" --service "back,10.1.0.0/24,e,w,$ENDS"; carrying 2
within 20 reaches h-w h-e || broken "the service carries nothing"
answered() { reaches h-w h-e && reaches h-e h-w src=10.2.0.2 dst=10.1.0.2; }
within 15 answered || bug "no answer arrives: $(for s in pay back; do ctl service status $s --json | jq -c '.service | [.name, .state, .path]'; done | xargs)"
right "the answers arrive"
