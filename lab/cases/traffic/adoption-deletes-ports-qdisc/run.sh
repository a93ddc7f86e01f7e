#!/bin/bash
# Promise (docs/installing/open-vswitch.md#ports): "A port of your bridge keeps its settings, or the command refuses it and changes nothing."
# A customer's port is in the operator's bridge, and tc limits it to 1 Mbit/s, as libvirt and CNI plug-ins do. That outlasts other changes of the bridge. The port is then adopted.
# Right: the limit stays, or the adoption is refused.
# Instead: the command succeeds with no word, and the device's root and ingress qdiscs are gone.
# Cause: ovs-vswitchd resets the qdiscs of a device that joins a bridge, unless its QoS is linux-noop. Switch.vet in agent/internal/layout/vet.go does not look at them.
# CONTROL=1: the limit is in the port's column qos.
. "$(dirname "$0")/../../ovs/lib.sh"; . "$LIB/probe.sh"
network "$WEST $EAST" "w-e:1"; own_port w tenant
if control; then vsctl w set Port tenant qos=@q -- --id=@q create QoS type=linux-htb other-config:max-rate=1000000 > /dev/null
else at w tc qdisc add dev tenant root handle 1: htb default 1 && at w tc class add dev tenant parent 1: classid 1:1 htb rate 1mbit || broken "no qdisc"; fi
limited() { shows 'ceil 1Mbit' at w tc class show dev tenant; }
own_port w another; within 5 limited || broken "the limit does not last in the operator's bridge"
admin w port adopt tenant --role tenant || { limited && ! control || broken "the port was not adopted"; right "the adoption was refused"; }
within 5 limited || { at w tc qdisc show dev tenant; bug "the adoption has deleted the port's limit of 1 Mbit/s, with no refusal and no warning"; }
right "the limit stays"
