#!/bin/bash
# needs: cores=2 seconds=40
# Promise (using/services.md#status, using/filters.md#a-lost-filter, operating/upgrade.md): a service whose ingress filter is lost is down, and reads go on through an upgrade.
# The controllers are upgraded, as step 2 says, and the agents not yet. The ingress filter of w then loses its flows, as at a restart of ovs-vswitchd.
# Right: the service is down, with filter_lost, as it is with either release alone.
# Instead: it is "protected" and counts as carrying, while none of its packets arrives.
# Cause: an agent of 17bc9f12 reports a lost ingress filter as FilterLost with no port. Fabric.Assess (internal/state/fabric/status.go) now
# blames the ingress only for FilterLost with the service's port, and takes one with no port for the waypoint's.
# CONTROL=1: the controllers restart with the old programs. BACK=1: the other mixture, old controllers and a new agent, as after going back.
# RELEASED=FOLDER has the programs of 17bc9f12. Otherwise they are built from the checkout's history.
RELEASE=17bc9f12; . "$(dirname "$0")/../../released.sh"
. "$(dirname "$0")/../../use/lib.sh"
PRESENT=$BIN BIN=$RELEASED
square
adopt w host tenant --filtered; flow w/cairn-ingress ip,actions=in_port
change --service pay,10.2.0.0/24,w,e,$ENDS
within 30 reaches 10.2.0.2 && within 30 carrying pay || broken "pay does not carry"

control || BIN=$PRESENT
if [ -n "$BACK" ]; then
	end TERM agent-w; agent w; sleep 3
else
	for c in c{1..7}; do
		end TERM $c; controllers $c; sleep 0.5
		within 30 shows '2 more may fail' ctl status || broken "the cluster is not well"
	done
fi
within 30 reaches 10.2.0.2 || broken "pay no longer carries"
say "the ingress filter is emptied"; ofctl w/cairn-ingress del-flows
within 30 shows 'FAULT at w.*a filter is lost' ctl switch w || broken "the switch has not reported it"
within 5 is pay down; ctl service status; ctl service status pay
shows nowhere frames h-w 10.2.0.2 h-e || broken "packets still arrive"
is pay down || bug "no packet arrives and the switch has reported its lost filter, yet the service is $(state pay)"
right "the service is called down"
