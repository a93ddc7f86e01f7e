#!/bin/bash
# Promise (docs/installing/open-vswitch.md#ports): "The commands work with or without a running agent." After `port release`, "a port that takes its place gets
# none of its packets", and "a port that is added to cairn by hand carries nothing".
# The tenant red has services both ways. The agent of w is stopped, and red's port is removed as the manual says, with `port release`.
# Another customer's port is then added to the bridge by hand, with the ofport_request that red's had, as by a script that restores a port's settings.
# Right: the stranger gets none of red's packets, and none of its own enters red's service.
# Instead: it takes red's place in both directions, for as long as the agent is stopped.
# Cause: Switch.Release in agent/internal/layout/adopt.go only shuts and deletes the port, and leaves its flows to the agent. They name it by number. AdoptAll deletes
# such flows itself (Switch.revoke), and Release does not.
# CONTROL=1: the new port asks for no number.
export CASES=${CASES:-$(realpath "${2:-.}")/lab/cases}
. "$CASES/ovs/lib.sh" || exit 2; . "$LIB/probe.sh"
network "$WEST $EAST" "w-e:1"; customer w red; customer e far; guest w stranger; light w stranger; agents
change --service "red,10.2.0.0/24,w,e,from_port=red,to_port=far,to_mac=$MAC" --service "red-back,10.1.0.0/24,e,w,from_port=far,to_port=red,to_mac=$MAC"
BACK="src=10.2.0.2 dst=10.1.0.2"
within 30 reaches h-red h-far && within 30 reaches h-far h-red $BACK || broken "a service carries nothing"
NUMBER=$(vsctl w get Interface red ofport)
end TERM agent-w
admin w port release red > release.log 2>&1 || { cat release.log; control && broken "the port was not released"; right "the release was refused"; }
sleep 2
if control; then vsctl w add-port cairn stranger; else vsctl w add-port cairn stranger -- set Interface stranger "ofport_request=$NUMBER"; fi
sleep 12
probe h-stranger h-far; ENTERED=$GOT; probe h-far h-stranger $BACK
[ "$ENTERED$GOT" = 00 ] || bug "12 s after it was added, the stranger sent $ENTERED of 20 packets into red's service, and got $GOT of red's 20"
right "the stranger's port carries nothing"
