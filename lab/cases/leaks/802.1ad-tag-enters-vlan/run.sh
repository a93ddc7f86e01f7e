#!/bin/bash
# Promise (docs/using/tenants.md): an end with a port and a VLAN takes "that port's packets with that tag", and tenants stay apart.
# An 802.1Q trunk leads to w. The tenant blue is in its native VLAN, red has an IP service in VLAN 100, and green an Ethernet line in VLAN 200.
# Blue's host sends frames with an 802.1ad tag (0x88a8) of 100 or 200. To an 802.1Q access switch those are untagged frames of some other type, which it puts on the trunk as they are.
# The case sends them as they would come from the trunk.
# Right: none comes to red's or green's far end.
# Instead: 20 of 20 come to each, with the tag removed, so nothing tells them from the tenant's own.
# Cause: Compiler.enter in internal/switches/pipeline/rule.go matches openflow.InVLAN, and Open vSwitch parses both types of tag into that one field. The manual has no warning.
# CONTROL=1: blue's frames have no tag.
export CASES=${CASES:-$(realpath "${2:-.}")/lab/cases}
. "$CASES/ovs/lib.sh" || exit 2; . "$LIB/probe.sh"
network "$WEST $EAST" "w-e:1"; customer w trunk; for p in red blue green; do customer e $p; done; agents
change --service "red,10.2.0.0/24,w,e,from_port=trunk,from_vlan=100,to_port=red,to_mac=$MAC" --service green,e-line,w,e,from_port=trunk,from_vlan=200,to_port=green
offer --service "blue,10.2.0.0/24,w,e,from_port=trunk,to_port=blue,to_mac=$MAC" || { cat change.log; control && broken "blue was refused"; right "an untagged tenant is refused beside tagged ones"; }
within 30 reaches h-trunk h-red "$(tag 100)" && within 30 reaches h-trunk h-green "$(tag 200)" && within 30 reaches h-trunk h-blue || broken "a service carries nothing"
probe h-trunk h-red,h-blue "tags=$(control || echo 88a80064)"; RED=${GOT[0]}
probe h-trunk h-green,h-blue "tags=$(control || echo 88a800c8)"; GREEN=${GOT[0]}
[ "$RED$GREEN" = 00 ] || bug "of 20 frames each from the native VLAN, $RED entered red's service and $GREEN green's line"
right "no frame of the native VLAN entered another tenant's service"
