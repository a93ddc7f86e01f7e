#!/bin/bash
# Promise (docs/installing/open-vswitch.md#your-own-traffic): "An adopted port is Cairn's alone", and the switch's own Linux "takes nothing from it and sends nothing by it".
# A device is still a member of a Linux bridge, with one of the operator's machines, when it is adopted for a customer. It has no service.
# Right: the adoption is refused, or none of that machine's packets comes to the customer.
# Instead: 20 of 20 do, and audit finds no fault. A container's macvlan on the device likewise sends into any tenant's VLAN.
# Cause: drops.tables in agent/internal/shield/tables_linux.go closes the way out only for Linux's own IP and ARP. Switch.vet in agent/internal/layout/vet.go
# looks for a master or an upper device only if the port is of the type internal or tap.
# CONTROL=1: the device leaves the Linux bridge first.
. "$(dirname "$0")/../../ovs/lib.sh"; . "$LIB/probe.sh"
network "$WEST $EAST" "w-e:1"; agents
guest w tenant; guest w own
at w ip link add name lan up type bridge || broken "no bridge"
for d in tenant own; do at w ip link set dev $d master lan up || broken "$d is in no bridge"; done
within 20 reaches h-own h-tenant || broken "the Linux bridge carries nothing"
! control || at w ip link set dev tenant nomaster
admin w port adopt tenant --role tenant || { ! control || broken "the port was not adopted"; right "the adoption was refused"; }
sleep 2; probe h-own h-tenant; audit
[ "$GOT" = 0 ] || bug "the switch's Linux sent $GOT of 20 packets of another machine out of an adopted port"
right "Linux sends nothing by the port"
