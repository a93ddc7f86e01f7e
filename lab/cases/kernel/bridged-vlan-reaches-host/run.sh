#!/bin/bash
# needs: cores=3 seconds=90
# Promise (docs/installing/open-vswitch.md#your-own-traffic): the switch's own Linux takes nothing from an adopted port "and sends nothing by it, even if the device, or a VLAN device on it, has an address".
# On the kernel's datapath, the trunk a has a device for VLAN 100. That is a member of a Linux bridge, which has an address and leads to another machine.
# The trunk is adopted for tenants, and the agent runs. The tenant red sends in VLAN 100.
# Right: the adoption is refused, as it is for a trunk that is a member itself. Or red reaches neither the switch's Linux nor that machine.
# Instead: red reaches both.
# Cause: a VLAN device takes its frames before the datapath does. Switch.vet in agent/internal/layout/vet.go asks only whether the port's own device has a master.
# In agent/internal/shield the table inet sees the bridge's name, and the table bridge has only devices that are tapped in user space.
# CONTROL=1: there is no bridge, and the VLAN device has the address.
. "$(dirname "$0")/../lib.sh"
network "$WEST" ""
guest w a; guest w lan
light w a; at w ip link add link a name a.100 up type vlan id 100 || unjudged "no VLAN devices"
holder=a.100
if ! control; then
	holder=old; at w ip link add name old up type bridge && at w ip link set dev a.100 master old && at w ip link set dev lan master old up || broken "no bridge"
fi
at w ip address add 192.0.2.1/24 dev $holder
at h-a ip link add link eth0 name eth0.100 up type vlan id 100; at h-a ip address add 192.0.2.2/24 dev eth0.100
connects() { at "$1" python3 -c 'import socket; s = socket.socket(); s.settimeout(5); exit(s.connect_ex(("192.0.2.1", 22)) != 111)'; }
within 30 connects h-a || broken "the switch does not answer before the adoption"
admin w port adopt a --role tenant || right "the adoption is refused"
agent w; within 90 grep -q "connected to the bridge" agent-w.log || broken "the agent does not start"
probe h-a h-lan "$(tag 100)"; host=no; ! connects h-a || host=an
[ "$host $GOT" = "no 0" ] || bug "by a bridged VLAN device, red gets $host answer from the switch's Linux, and $GOT of its 20 packets come to another machine"
right "red reaches neither"
