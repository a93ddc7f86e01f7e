#!/bin/bash
# Under the last release, a service ends at an internal port of Open vSwitch whose device is in a container.
# The cluster is upgraded, and the switches are moved as docs/operating/moving-a-switch.md says.
# Right: the dry run "lists each service that will not return unaided". It says "Its services return unaided", so the service carries again.
# Or the dry run and the move both refuse the port, and change nothing: the container keeps its interface, and the port stays in the operator's bridge.
# Instead: the move deletes the container's network interface, with its addresses and routes. A new device of that name appears, down, outside the container.
# The service stays down as "port_down", which is counted as the customer's fault and pages nobody. A move cannot be undone.
# "port adopt" does the same to any internal port: its device is made anew, without its addresses.
# Cause: agent/internal/layout/adopt.go, edit.takeOver, moves the port's row to another bridge, for which ovs-vswitchd destroys an internal port's device and
# makes another. Neither survey.mayAdopt nor agent/internal/move/move.go, Move.choose, looks at the port's type.
# CONTROL=1: the container is on a veth pair. RELEASED=FOLDER has the programs of 5be4ffd7, which are otherwise built from the checkout's history.
[ -n "$INSIDE" ] || export CHECKOUT=$(realpath "${2:?usage: run.sh PROGRAMS CHECKOUT}")
RELEASE=5be4ffd7; . "$CHECKOUT/lab/cases/released.sh"
. "$CHECKOUT/lab/cases/ovs/lib.sh"; . "$LIB/upgrade.sh"
network "$WEST $EAST" "w-e:1"; host w 10.1.0.2
if control; then host e 10.2.0.2; else
	space h-e; ADDRESS[e]=10.2.0.2; vsctl e add-port br0 host -- set Interface host type=internal
	at e ip link set dev host address $MAC netns "$W/ns/h-e" && at h-e ip address add 10.2.0.2/24 dev host || broken "no container"
	light h-e host; at h-e ip route add default dev host; deliver e
fi
agents; change --service "$PAY,$ENDS"; carried
new_controllers; finalize
has_address() { shows 10.2.0.2 at h-e ip address; }
ctl upgrade switches trial e > /dev/null || broken "no file"
if ! admin e move trial/e.json --dry-run > trial.log 2>&1; then
	cat trial.log; ! control && grep -q 'host is of the type internal' trial.log || broken "the dry run failed"
	end TERM agent-e
	! admin e move trial/e.json --force || bug "the dry run refused, and the move did not"
	[ "$(vsctl e list-br)" = br0 ] && has_address && within 20 arrives || bug "the refused move has changed the switch, or stopped its service"
	right "the move is refused before any change"
fi
move w; move e
grep -E 'unaided|is moved' move-e.log
has_address && within 20 arrives && right "the service carries again"
sleep 3; ctl service status pay | tail -1; echo "the container's devices:" $(at h-e ip -br link | cut -d ' ' -f 1)
bug "the move promised that the service would return, and $(has_address && echo "it has not" || echo "has deleted the container's interface")"
