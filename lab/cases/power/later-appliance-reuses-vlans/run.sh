#!/bin/bash
# Promise (docs/reference/limits.md): "Tenants get an appliance's VLANs in turn, and new ones after the switch reboots." By those alone it tells tenants apart.
# Three tenants with the same addresses cross a firewall's filter. Then the operator adds an appliance there, which gets them in the VLANs 1, 2 and 3.
# The first tenant leaves. Later the switch reboots, with its disk synced, and the appliance does not.
# Right: no tenant comes to the appliance in a VLAN that another had, and for which it may still hold connections.
# Instead: the numbers begin again at 1, so a tenant gets the VLAN that another had a moment before.
# Cause: worker.reserveZones (agent/internal/bridge/worker.go) writes the count to the database only in a pass that gives out a zone while
# there is an appliance. The zones that were given before the adoption become VLANs too, and are never counted.
# CONTROL=1: the appliance is adopted before the tenants come.
. "$(dirname "$0")/../../ovs/lib.sh" || exit 2; . "$LIB/probe.sh"; . "$LIB/../power/lib.sh"
network "$WEST $FW $EAST" "w-fw:1 fw-e:1" "$POLICY"; hosts
# The appliance has one port, sends every frame back, and shows it to a tap.
space wall; veth fw wall wall fw; light wall fw; at wall ip link add name wall up type bridge
space h-tap; veth wall tap h-tap eth0; light h-tap eth0; light wall tap
for p in fw tap; do at wall ip link set dev $p master wall; done; at wall ip link set dev fw type bridge_slave hairpin on learning off
add_appliance() { adopt fw wall appliance; }
agents; ! control || add_appliance
for t in 100 200 300; do
	change --service "t$t,10.2.0.0/24,w,e,$ENDS,from_vlan=$t,to_vlan=$t"; within 20 reaches h-w h-e "$(tag $t)" || broken "t$t carries nothing"
done
control || add_appliance
# vlan_of TENANT: prints the VLAN in which its packets come to the appliance, if that is 1, 2 or 3
vlan_of() { local v; probe h-w h-tap@1,h-tap@2,h-tap@3 "$(tag "$1")" count=5; for v in 1 2 3; do [ "${GOT[v - 1]}" = 0 ] || echo $v; done; }
declare -A holder
for t in 100 200 300; do
	within 20 reaches h-w h-tap "$(tag $t)" && v=$(vlan_of $t) && [ -n "$v" ] || broken "t$t does not cross the appliance"
	holder[$v]=$t; say "t$t has the VLAN $v"
done
change --remove-service t100; carrying 2; sleep 1
end TERM {agent,vswitchd,ovsdb}-fw; rm fw/state; power_on fw
for t in 200 300; do
	within 30 reaches h-w h-e "$(tag $t)" || broken "t$t did not return"
	v=$(vlan_of $t)
	[ -z "$v" ] || [ "${holder[$v]}" = $t ] || bug "after the reboot t$t comes to the appliance in the VLAN $v, which t${holder[$v]} had"
done
right "no tenant has another's VLAN"
