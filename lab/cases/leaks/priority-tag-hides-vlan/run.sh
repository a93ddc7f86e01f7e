#!/bin/bash
# Promise (docs/using/filters.md#ethernet-lines): a frame whose further tag may hide something from the filter's rules is dropped, unless they pass its type by name.
# A line of whole ports goes through the firewall, whose filter drops the customer's VLAN 20 and passes the rest. The near host puts a priority tag, of VLAN 0,
# before the tag of VLAN 20. That names no VLAN, so Linux takes it off and hands the frame to its device for VLAN 20.
# Right: no such frame arrives.
# Instead: 20 of 20 do. The ingress filter is passed in the same way.
# Cause: gates in internal/switches/pipeline/lines.go opens for every wrapped frame if no rule names an Ethernet type. A rule on the tag is deceived too.
# CONTROL=1: the frames have only the tag of VLAN 20.
. "$(dirname "$0")/../../ovs/lib.sh"; . "$LIB/probe.sh"
network "$WEST $FW $EAST" "w-fw:1 fw-e:1" "$POLICY"; customer w a; customer e c
flow fw/cairn-waypoint priority=9,dl_vlan=20,actions=drop
agents; change --service bank,e-line,w,e,from_port=a,to_port=c
within 30 reaches h-a h-c "$(tag 10)" || broken "the line carries nothing"
! reaches h-a h-c "$(tag 20)" || broken "the filter drops nothing"
tags=8100000081000014; ! control || tags=81000014
probe h-a h-c tags=$tags
[ "$GOT" = 0 ] || bug "behind a priority tag, $GOT of 20 frames of a barred VLAN passed the firewall"
right "the barred VLAN's frames were dropped"
